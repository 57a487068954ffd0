use cellswarm_sdk::testing::{ErrorCode, TestCell};
use cellswarm_sdk::{Value, json};

use crate::equality::is_equal;

fn create_cell_with_value(value: Value) -> TestCell {
    let mut cell = TestCell::new(crate::CELL_TYPE, "kv/test");
    cell.call("put", &json!({"key": "a", "value": value})).unwrap();
    cell
}

#[test]
fn add_rejects_overflow_and_other_types() {
    for value in [json!(i64::MAX), json!("1"), json!(1.5), json!([1]), json!(null)] {
        let mut cell = create_cell_with_value(value.clone());
        let error = cell.call("add", &json!({"key": "a", "amount": 1})).unwrap_err();
        assert_eq!(error.code, ErrorCode::HandlerError);
        assert_eq!(cell.get_state("a"), Some(value));
    }
}

#[test]
fn append_rejects_other_types() {
    let mut cell = create_cell_with_value(json!("[1]"));
    let error = cell.call("append", &json!({"key": "a", "value": 1})).unwrap_err();
    assert_eq!(error.message, "the value at key \"a\" is not a list");
}

#[test]
fn replacing_a_long_list_resets_its_length() {
    let elements: Vec<usize> = (1..=200).collect();
    let replacement = json!({"key": "a", "expected": elements, "value": [0]});
    for (method, expected_length) in [("put", 2), ("cas", 2), ("delete", 1)] {
        let mut cell = create_cell_with_value(json!([]));
        for length in &elements {
            let reply = cell.call("append", &json!({"key": "a", "value": length}));
            assert_eq!(reply, Ok(json!({"length": length})));
        }
        assert_eq!(cell.get_state("a"), Some(json!(elements)));
        cell.call(method, &replacement).unwrap();
        let reply = cell.call("append", &json!({"key": "a", "value": null}));
        assert_eq!(reply, Ok(json!({"length": expected_length})));
    }
}

#[test]
fn equality_ignores_notation() {
    for (left, right) in [
        (r#"{"a":1,"b":[2,"c"]}"#, r#"{ "b": [2.0, "\u0063"], "a": 1 }"#),
        ("100", "1E+2"),
        ("0.050", "5e-2"),
        ("-0", "0.0"),
    ] {
        assert_eq!(is_equal(left.as_bytes(), right.as_bytes()), Ok(true), "{left} and {right}");
    }
}

#[test]
fn equality_distinguishes_values() {
    for (left, right) in [
        ("9007199254740993", "9007199254740992.0"),
        ("1", "-1"),
        ("10", "1"),
        ("1", "\"1\""),
        ("[1,2]", "[2,1]"),
        ("[1]", "[1,1]"),
        (r#"{"a":1}"#, r#"{"b":1}"#),
        ("null", "false"),
        ("[[1],2]", "[[1,2]]"),
        ("[1,0]", "[10]"),
        (r#"["a","b"]"#, r#"["a\"b"]"#),
    ] {
        assert_eq!(is_equal(left.as_bytes(), right.as_bytes()), Ok(false), "{left} and {right}");
    }
}
