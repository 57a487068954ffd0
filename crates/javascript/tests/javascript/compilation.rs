//! TypeScript syntax that generates code. Each expected value is that of esbuild's output.

use crate::bundler::{assert_deploy_error, evaluate_listing};
use crate::create_driver;

#[test]
fn exported_namespace_variable_is_a_property() {
    let listing = r#"namespace Tank.Level {
          export let liters = 1, unset: number;
          export var { limit } = { limit: liters + 1 };
          export function fill() { liters++; ({ limit } = { limit: limit * 10 }); [unset] = [7]; }
          export const read = (limit: typeof liters) => ({ liters, limit });
        }
        Tank.Level.liters = 5; Tank.Level.fill();
        const result = [Tank.Level.liters, Tank.Level.limit, Tank.Level.unset, Tank.Level.read(0)];"#;
    assert_eq!(evaluate_listing(listing), r#"[6,20,7,{"liters":6,"limit":0}]"#);
}

/// A node compiles stored deployments without the bundler, and must refuse none of them.
#[test]
fn shadowed_namespace_compiles_without_the_bundler() {
    let source = "namespace A { export let x = 1; export const add = (A: number) => x += A; }
        namespace A.A {x++ } export default { run: () => [A.add(3), A.x] };";
    assert_eq!(create_driver(source).call_method("run", "").unwrap(), "[5,5]");
}

#[test]
fn merged_declarations_share_their_exports() {
    let listing = r#"const x = "outer", hidden = "outer", Low = 50;
        namespace A { export const x = 1; const hidden = 0; export namespace B { export const y = 2; } }
        namespace A { export function getThree() { return 3; } }
        namespace A { export const values = [x, B.y, getThree(), hidden]; }
        namespace A.B { export const sum = x + y; }
        enum Level { Low = 1 } enum Level { High = Low + 1 }
        const result = [...A.values, A.B.sum, Level.High];"#;
    assert_eq!(evaluate_listing(listing), r#"[1,2,3,"outer",3,2]"#);
}

#[test]
fn class_fields_follow_tsconfig() {
    let source =
        "class A { x = 1 } class B extends A { x: number } const result = [new B().x ?? 0];";
    for (options, expected) in [
        (r#""target": "ES2020""#, "[1]"),
        (r#""target": "es6""#, "[1]"),
        (r#""target": "ESNext", "useDefineForClassFields": false"#, "[1]"),
        (r#""target": "ES2020", "useDefineForClassFields": true"#, "[0]"),
        (r#""target": "ES2022""#, "[0]"),
        ("", "[0]"),
    ] {
        let listing = format!(
            r#"{source} --- tsconfig.json {{ "extends": "./base" }}
            --- base.json {{ "compilerOptions": {{ {options} }} }}"#
        );
        assert_eq!(evaluate_listing(&listing), expected, "{options}");
    }
}

#[test]
fn initializer_reads_a_parameter_property_or_is_refused() {
    let source = "class Pump { perMinute = this.rate * 60; constructor(private rate: number) {} }
        const result = new Pump(2).perMinute;";
    let create_listing = |target| {
        format!(r#"{source} --- tsconfig.json {{ "compilerOptions": {{ "target": "{target}" }} }}"#)
    };
    assert_eq!(evaluate_listing(&create_listing("ES2020")), "120");
    assert_deploy_error(
        &create_listing("ESNext"),
        "cell.ts: a field initializer reads a parameter",
    );
    let mut driver = create_driver(&format!("{source} export default {{ run: () => result }};"));
    assert_eq!(driver.call_method("run", "").unwrap(), "120");
}

#[test]
fn verbatim_module_syntax_keeps_unused_imports() {
    let listing = r#"import { unused } from "./a"; const result = globalThis.count;
        --- tsconfig.json { "compilerOptions": { "verbatimModuleSyntax": true } }
        --- a.ts export const unused = globalThis.count = 1;"#;
    assert_eq!(evaluate_listing(listing), "1");
}
