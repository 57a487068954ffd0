//! Validation of scripts at deploy time.

use cellswarm_engine::testing::assert_error;
use cellswarm_engine::{Language, Method, ModuleDescription};
use cellswarm_types::ErrorCode;

use crate::inspect_script;

#[test]
fn lists_methods_with_read_only_flags() {
    let source = r#"import type { Unit } from "./units";
        export const readOnly = ["get"], textPayload = ["get"];
        export function migrate() {}
        export default { put(_: Cell, unit: Unit) {}, get() {}, limit: 5 };"#;
    let get = Method {
        name: "get".into(),
        is_read_only: true,
        has_text_payload: true,
        ..Method::default()
    };
    let methods = [
        get,
        Method {
            name: "put".into(),
            payload_type: Some("Unit".into()),
            payload_warning: Some("any value is accepted for `Unit`".into()),
            ..Method::default()
        },
    ];
    let expected = ModuleDescription {
        language: Language::JavaScript,
        methods: methods.into(),
        has_migration: true,
        state_version: None,
    };
    assert_eq!(inspect_script(source), Ok(expected));
}

#[test]
fn rejects_invalid_scripts_with_the_cause() {
    for (source, expected_text) in [
        ("\r\n\r\nlet é = ;", "(line 3, column 9)"),
        ("let a;\nlet a;", "already been declared (line 2"),
        ("\nimport fs from 'fs';\nexport default fs;", "cannot import \"fs\""),
        ("type A = 1;\n\nthrow new Error('top level');", "Error: top level (line 3)"),
        ("const start = Date.now();", "only inside a method (line 1)"),
        ("", "the default export must be an object"),
        ("export default {};", "0 methods"),
        ("export default { 'a b'() {} };", "method name \"a b\""),
        ("export const readOnly = ['gte']; export default { get() {} };", "gte"),
        ("for (;;);", "CPU time limit"),
    ] {
        assert_error(inspect_script(source), ErrorCode::InvalidRequest, expected_text);
    }
    assert_error(inspect_script(b"\xff\xfee\0"), ErrorCode::InvalidRequest, "UTF-8");
    assert_error(inspect_script(" ".repeat(300 << 10)), ErrorCode::TooLarge, "262144");
}

#[test]
fn rejects_deep_nesting() {
    for opening in ["(", "[", "{", "-(", "a=>"] {
        assert_error(inspect_script(opening.repeat(80_000)), ErrorCode::InvalidRequest, "nesting");
    }
}

#[test]
fn accepts_dense_source_near_the_size_limit() {
    let define_function = |index| format!("function f{index}(a,b){{return a?b+1:[a,b]}}");
    let functions: String = (0..7000).map(define_function).collect();
    let source = functions[..functions[..255 << 10].rfind('}').unwrap() + 1].to_owned();
    let mut driver = crate::create_driver(&(source + "export default { run: () => f6000(1, 2) };"));
    assert_eq!(driver.call_method("run", "").unwrap(), "3");
}
