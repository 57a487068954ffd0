//! The module that an import yields. Each expected value is esbuild's for the platform `browser`.

use crate::bundler::{assert_deploy_error, bundle_listing, evaluate_listing};
use crate::create_driver;

#[test]
fn tsconfig_paths_take_precedence_over_packages() {
    let listing = r#"import { a } from "units"; import { b } from "@/b.js"; const result = [a, b];
        --- tsconfig.json { "extends": "./base.json", /* comment */ }
        --- base.json { "compilerOptions": { "paths": { "units": ["./lib/a"], "@/*": ["./lib/*"] } } }
        --- lib/a.ts export const a = "own";
        --- lib/b.ts export const b = 2;
        --- node_modules/units/index.js exports.a = "package";"#;
    assert_eq!(evaluate_listing(listing), r#"["own",2]"#);
}

#[test]
fn imports_and_exports_select_the_first_matching_key() {
    let listing = r##"import a from "#a"; import b from "b"; const result = [a, b];
        --- package.json { "imports": { "#a": { "node": "./absent.js", "default": "./a.js" } } }
        --- a.js export default 1;
        --- node_modules/b/package.json { "exports": { "import": "./2.js", "browser": "./3.js" } }
        --- node_modules/b/2.js export default 2;
        --- node_modules/b/3.js export default 3;"##;
    assert_eq!(evaluate_listing(listing), "[1,2]");
}

#[test]
fn browser_map_replaces_and_disables_modules() {
    let listing = r#"import result from "a";
        --- node_modules/a/package.json { "browser": { "./node.js": "./web.js", "fs": false } }
        --- node_modules/a/index.js module.exports = [require("./node"), require("fs")];
        --- node_modules/a/node.js module.exports = "node";
        --- node_modules/a/web.js module.exports = "web";"#;
    assert_eq!(evaluate_listing(listing), r#"["web",{}]"#);
}

#[test]
fn default_import_of_commonjs_depends_on_the_importer() {
    let listing = r#"import a from "a"; import { b } from "a/b.mjs"; import { c } from "a/esm/c.js";
        const result = [a, b, c];
        --- node_modules/a/index.js module.exports = { __esModule: true, default: 1, b: 2, c: 3 };
        --- node_modules/a/b.mjs import all from "./index.js"; export const b = all.b;
        --- node_modules/a/esm/package.json { "type": "module" }
        --- node_modules/a/esm/c.js import all from "../index.js"; export const c = all.c;"#;
    assert_eq!(evaluate_listing(listing), "[1,2,3]");
}

#[test]
fn namespaces_and_star_exports_have_computed_commonjs_names() {
    let listing = r#"import * as all from "a"; import * as wrapped from "a/b.mjs";
        import { y } from "a/b.mjs"; const result = [all.x, wrapped.x, y];
        --- node_modules/a/index.js for (const name of "xy") exports[name] = name.charCodeAt();
        --- node_modules/a/b.mjs export * from "./index.js";"#;
    assert_eq!(evaluate_listing(listing), "[120,120,121]");
}

#[test]
fn require_reads_json_and_es_modules() {
    let listing = r#"import values from "./a.js"; import { size } from "./c.json";
        import all from "./c.json" with { type: "json" }; const result = [...values, size, all.size];
        --- a.js const b = require("./b"); module.exports = [b.__esModule, b.default, require("./c")];
        --- b.js export default 1;
        --- c.json { "size": 2 }"#;
    assert_eq!(evaluate_listing(listing), r#"[true,1,{"size":2},2,2]"#);
}

#[test]
fn imported_and_required_package_has_one_instance() {
    let listing = r#"import { state } from "a"; import b from "b"; const result = state === b.state;
        --- node_modules/a/package.json { "main": "main.js", "module": "module.js" }
        --- node_modules/a/main.js exports.state = {};
        --- node_modules/a/module.js export const state = {};
        --- node_modules/b/index.js module.exports = require("a");"#;
    assert_eq!(evaluate_listing(listing), "true");
}

#[test]
fn hashbangs_and_node_env_work_in_every_format() {
    let listing = r#"import a from "a"; import b from "b"; const result = [a, b, process.env.NODE_ENV];
        --- node_modules/a/index.js #!/usr/bin/env node
        module.exports = [process.env.NODE_ENV, typeof process];
        --- node_modules/b/index.js #!/usr/bin/env node
        const read = (process) => process.env.NODE_ENV;
        export default process.env["NODE_ENV"] + read({ env: { NODE_ENV: 1 } });"#;
    assert_eq!(
        evaluate_listing(listing),
        r#"[["production","undefined"],"production1","production"]"#
    );
}

#[test]
fn packages_are_javascript_and_keep_unused_imports() {
    let listing = r#"import result from "a";
        --- node_modules/a/index.js import unused from "./b.js";
        const [x, y, z] = [1, 2, 0]; export default [globalThis.count, x < y > (z, z)];
        --- node_modules/a/b.js export default globalThis.count = 1;"#;
    assert_eq!(evaluate_listing(listing), "[1,true]");
}

#[test]
fn only_packages_read_the_clock_and_random_numbers_while_loading() {
    let package = "--- node_modules/a/index.js console.log('loading'); exports.now = Date.now;
        exports.values = [+new Date(), Math.random() !== Math.random(), !process.env.DEBUG];";
    let source = "import a from 'a'; export default { run: () => [a.values, a.now() > 0] };";
    let mut driver = create_driver(&bundle_listing(&format!("{source} {package}")).unwrap());
    assert_eq!(driver.call_method("run", "").unwrap(), "[[0,true,true],true]");
    let listing = format!("import a from 'a'; a.now(); {package}");
    assert_deploy_error(&listing, "only inside a method (cell.ts:1)");
    let listing = format!("import './b.cjs'; --- b.cjs require('a').now(); {package}");
    assert_deploy_error(&listing, "only inside a method (b.cjs)");
}

#[test]
fn load_errors_name_the_file() {
    for (listing, expected_text) in [
        ("import 'a'; --- node_modules/a/index.js require('fs');", "fs (node_modules/a/index.js)"),
        (
            "export * from 'a'; --- node_modules/a/index.js Buffer.from;",
            "(node_modules/a/index.js)",
        ),
        ("import { x } from './a'; x; --- a.ts export {};", "export 'x' in module 'a.ts'"),
        ("import './a'; --- a.ts process.env.LIMIT;", "a.ts: a cell has no environment variables"),
        ("export default { run: () => import('./a') };", "cell.ts: import() is not bundled"),
        ("export default { run: () => require('./a') };", "cell.ts: require() is not bundled"),
        ("import a = require('./a');", "cell.ts: require() is not bundled"),
        ("import './a'; --- a.ts export = 1;", "module is not defined (a.ts)"),
        ("import './a'; --- a.ts @Object class A {}", "a.ts: SyntaxError"),
    ] {
        assert_deploy_error(listing, expected_text);
    }
}
