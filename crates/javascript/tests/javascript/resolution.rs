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

const COUNTER: &str =
    "--- counter.cjs exports.count = 0; exports.increment = () => exports.count++;
    Object.defineProperty(exports, 'twice', { get: () => 2 * exports.count });";

#[test]
fn commonjs_exports_are_live_through_every_form_of_import() {
    for (import, expression) in [
        ("import { count as x } from './counter.cjs'", "x"),
        ("import { twice } from './counter.cjs'", "twice - 1"),
        ("import * as all from './counter.cjs'", "({ ...all }).count"),
        ("import { count } from './b'", "count"),
        ("import { renamed } from './b'", "renamed"),
        ("import x from './a'", "x"),
        ("import { again } from './b'", "again"),
        ("import { nested } from './b'", "nested.count"),
        ("import * as b from './b'", "b.self.imported['count']"),
        ("import { twice } from './b'", "twice"),
        ("import { read } from 'c'", "read()"),
        ("import b from './d.cjs'", "b[0].count"),
    ] {
        let listing = format!(
            "{import}; import {{ increment }} from './counter.cjs'; increment();
            const result = {expression}; // A last comment. {COUNTER}
            --- a.ts import * as imported from './counter.cjs'; import {{ count }} from './counter.cjs';
            export * from './counter.cjs'; export * as nested from './counter.cjs';
            export {{ count as renamed }} from './counter.cjs'; export {{ imported, count as default }};
            --- b.ts export * from './a'; export * as self from './b'; export const twice = 1;
            import again from './a'; export {{ again }};
            --- node_modules/c/index.js import {{ count }} from '../../counter.cjs';
            export const read = () => count;
            --- d.cjs module.exports = [require('./b')];"
        );
        assert_eq!(evaluate_listing(&listing), "1", "{import}");
    }
}

#[test]
fn live_bindings_keep_the_meaning_of_their_surrounding_syntax() {
    let listing = "import mode, { Base, parts, readThis, switchMode, Limit } from './a.cjs';
        interface Derived extends Base { [parts.key]: typeof parts }
        class Derived extends Base {} const Limit = 4
        switchMode()
        const result = [{ mode }, new Base(1).x, new parts.Base(2).x, new Derived(3).x, Limit,
            readThis(), readThis``, ((mode) => mode)(5)];
        --- a.cjs class Base { constructor(x) { this.x = x; } }
        module.exports = { __esModule: true, default: 'day', Base, parts: { Base },
            readThis() { return typeof this; },
            switchMode() { module.exports.default = 'night'; module.exports = {}; } };";
    assert_eq!(
        evaluate_listing(listing),
        r#"[{"mode":"night"},1,2,3,4,"undefined","undefined",5]"#
    );
}

#[test]
fn member_of_a_merged_declaration_shadows_a_commonjs_import() {
    for declarations in [
        "enum A { count = 5 } enum A { next = count + 1 }",
        "namespace A { export const count = 5; } namespace A { export const next = count + 1; }",
    ] {
        let listing = format!(
            "import {{ count, increment }} from './counter.cjs'; increment(); {declarations}
            enum B {{ next = count + 1 }} const result = [A.next, B.next]; {COUNTER}"
        );
        assert_eq!(evaluate_listing(&listing), "[6,2]", "{declarations}");
    }
}

#[test]
fn required_module_runs_once_at_its_first_require_call() {
    let listing = "import './a.cjs'; import './c'; const result = globalThis.order;
        --- a.cjs globalThis.order = ['a']; require('./b'); require('./b'); order.push('end');
        if (!order) require('./d');
        --- b.ts import './c'; order.push('b');
        --- c.ts order.push('c'); export {};
        --- d.ts order.push('d'); export {};";
    assert_eq!(evaluate_listing(listing), r#"["a","c","b","end"]"#);
}

#[test]
fn required_module_may_be_in_a_cycle_or_throw() {
    let listing = "import { values as result } from './a'; export const one = 1;
        --- a.ts import all from './b.cjs'; export const values = all; export function two() { return 2; }
        --- b.cjs module.exports = [require('./a').two(), require('./c').three];
        for (const _ of 'xy') try { require('./e'); } catch (error) { module.exports.push(error); }
        --- c.ts import './cell'; import { two } from './a'; import './d.cjs'; export const three = two() + 1;
        --- d.cjs require('./c'); require('./cell');
        --- e.ts throw 4; export {};";
    assert_eq!(evaluate_listing(listing), "[2,3,4,4]");
}

#[test]
fn each_run_starts_without_the_modules_that_an_earlier_run_required() {
    let listing = format!(
        "import {{ count }} from './counter.cjs'; import load from './a.cjs';
        export default {{ run: () => [count, load().next(), load().next(), count, Date.now() > 0] }};
        --- a.cjs module.exports = () => require('b'); {COUNTER}
        --- node_modules/b/index.js import {{ increment }} from '../../counter.cjs'; increment();
        let calls = Date.now(); export const next = () => ++calls;"
    );
    let mut driver = create_driver(&bundle_listing(&listing).unwrap());
    for _ in 0..3 {
        assert_eq!(driver.call_method("run", "").unwrap(), "[0,1,2,1,true]");
    }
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
        ("import './a.cjs'; --- a.cjs require('./b'); --- b.ts await 0;", "await in module 'b.ts'"),
        ("import a = require('./a');", "cell.ts: require() is not bundled"),
        ("import './a'; --- a.ts export = 1;", "module is not defined (a.ts)"),
        ("import './a'; --- a.ts @Object class A {}", "a.ts: SyntaxError"),
    ] {
        assert_deploy_error(listing, expected_text);
    }
}
