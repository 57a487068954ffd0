//! Values that leave a script, and the web platform's helpers for values.

use cellswarm_engine::testing::assert_error;
use cellswarm_types::ErrorCode::HandlerError;

use crate::{create_driver, create_evaluator};

#[test]
fn value_that_json_would_lose_fails_the_run_at_every_exit() {
    let mut driver = create_evaluator();
    for (value, expected_text) in [
        ("NaN", " is NaN"),
        ("({ a: [1, { 'b c': -1 / 0 }] })", r#".a[1]["b c"] is -Infinity"#),
        ("({ a: new Map([[1, 2]]) })", ".a is an instance of Map"),
        ("new Proxy(new Set([1]), {})", " is an instance of Set"),
        ("[1, undefined]", "[1] is undefined"),
        ("[, 1]", "[0] is undefined"),
        ("Object.assign([1], { unit: 'ml' })", r#" is an array with the field "unit""#),
        ("({ a() {} })", ".a is a function"),
        ("[Symbol()]", "[0] is a symbol"),
        ("[5n]", "[0] is 5n"),
        ("[new Date(NaN)]", "[0] is an invalid Date"),
        ("[new Error('a')]", "[0] is an instance of Error"),
        ("[/a/]", "[0] is an instance of RegExp"),
        ("[Promise.resolve(1)]", "[0] is an instance of Promise"),
        ("[Uint8Array.of(1)]", "[0] is an instance of Uint8Array"),
        ("[{ toJSON: () => NaN }]", "[0] is NaN"),
        ("new (class Tank { #level = 1 })()", " is an instance of Tank with a private"),
        ("(() => { const a = {}; a.b = [a]; return a; })()", ".b[0] is a circular reference"),
    ] {
        for (call, root) in [
            ("VALUE", "reply"),
            ("cell.state.put('x', VALUE)", r#"state["x"]"#),
            ("cell.emit('pump', VALUE)", "event pump: payload"),
            ("cell.send('kv/a', 'put', VALUE)", "send to kv/a: payload"),
            ("cell.setTimer('stop', { delayMs: 1, payload: VALUE })", "timer stop: payload"),
        ] {
            let source = format!("try {{ {} }} catch {{}}", call.replace("VALUE", value));
            assert_error(
                driver.call_method("run", &source),
                HandlerError,
                &format!("{root}{expected_text}"),
            );
        }
    }
    assert_error(
        driver.call_method("run", "cell.state.put('x', [].x)"),
        HandlerError,
        "is undefined",
    );
    let source = "let a = [1]; for (let i = 0; i < 60; i++) a = [a, a]; a";
    assert_error(driver.call_method("run", source), HandlerError, "bytes of JSON");
    assert!(driver.state.is_empty());
}

#[test]
fn other_values_are_encoded_as_json_stringify_does() {
    let mut driver = create_evaluator();
    for value in [
        "[0, -0, 1e21, 1e20, 1e-7, 0.1 + 0.2, 5e-324, -(2 ** 53), true, false, null]",
        r#"['"\\/\b\f\n\r\t\0\x1f\x7f\u2028é😀', '\ud800', 'a'.repeat(900) + 'b'.repeat(900)]"#,
        r"({ b: undefined, a: [[], {}], 2: 1, 1: new Date(0), '\udc00': { toJSON: (key) => 7 } })",
        "[new (class { a = 1; get b() { return 2; } })(), Object.create(null), { get a() { return 1; } }]",
        "[new Proxy([1], {}), new Proxy({ a: 1 }, {}), { a: { toJSON: (key) => key } }]",
    ] {
        let quoted_json = driver.call_method("run", &format!("JSON.stringify({value})")).unwrap();
        let expected: String = serde_json::from_str(&quoted_json).unwrap();
        assert_eq!(driver.call_method("run", value).unwrap(), expected);
    }
}

#[test]
fn log_describes_what_json_would_lose() {
    let outcome =
        create_evaluator().run_method("run", "console.log({ a: NaN, b: new Map() }, null)");
    assert_eq!(outcome.log_lines, [r#"{"a":NaN,"b":an instance of Map} null"#]);
}

#[test]
fn web_globals_convert_and_copy_values() {
    let mut driver = create_evaluator();
    for (source, expected_reply) in [
        ("[...new TextEncoder().encode('é\\ud800')]", "[195,169,239,191,189]"),
        (
            "new TextDecoder().decode(Uint8Array.of(0, 239, 187, 191, 195, 169).subarray(1))",
            "\"é\"",
        ),
        ("[btoa('pH\\xff'), atob('cEg=')]", r#"["cEj/","pH"]"#),
        (
            "const a = { map: new Map([[1, new Date(5)]]), bytes: Uint16Array.of(7) }; a.self = a;
            const b = structuredClone(a); a.bytes[0] = 8; a.map.get(1).setTime(6);
            [b.self === b, b.map.get(1).getTime(), b.bytes[0]]",
            "[true,5,7]",
        ),
    ] {
        assert_eq!(driver.call_method("run", source).unwrap(), expected_reply);
    }
    for (source, expected_text) in [
        ("new TextDecoder('latin1')", "only UTF-8"),
        ("new TextDecoder('utf-8', { fatal: true }).decode(Uint8Array.of(255))", "not UTF-8"),
        ("structuredClone([() => {}])", "DataCloneError"),
        ("atob('*')", "InvalidCharacterError"),
    ] {
        assert_error(driver.call_method("run", source), HandlerError, expected_text);
    }
}

#[test]
fn payload_and_state_are_decoded_as_by_json_parse() {
    let mut driver = create_driver(
        "function describe(value) {
          if (typeof value !== 'object' || value === null) return Object.is(value, -0) ? '-0' : typeof value + escape(value);
          const prototype = Array.isArray(value) ? Array.prototype : Object.prototype;
          return [Object.getPrototypeOf(value) === prototype, Array.isArray(value),
            ...Reflect.ownKeys(value).map((key) => `${escape(key)}:(${describe(value[key])})`)].join();
        }
        const latin1 = { '\u{c3}\u{a9}': 1 };
        export const textPayload = ['parse'];
        export default {
          parse: (cell, text) => describe(JSON.parse(text)),
          payload: (cell, payload) => describe(payload),
          state: (cell) => describe(cell.state.get('value')),
        };",
    );
    for json in [
        "[0, -0, -0.0, 1.0, 2147483647, 2147483648, -2147483649, 9007199254740993, 1E2, 0.1]",
        "[18446744073709551615, 123456789012345678901234567890, 5e-324, 2.2250738585072011e-308]",
        "[1e999, -1e-999]",
        r#" {"b": null, "2": true, "1": false, "b": [], "": {}, "01": 1} "#,
        r#"{"__proto__": {"a": 1}, "é": "é\u0000\n😀\ud83d\ude00", "\u0061": 1}"#,
        r#"{"\ud800": "\udc00"}"#,
        &format!("{}{}", "[".repeat(150), "]".repeat(150)),
        &format!("{:?}", Vec::from_iter(0..300)),
        "[1,]",
        "01",
        "{} 1",
        "\"\n\"",
    ] {
        driver.state.set(b"value", Some(json.to_owned().into()));
        let expected = driver.call_method("parse", json).ok();
        assert_eq!(expected.is_some(), json.len() > 4, "{json}");
        assert_eq!(driver.call_method("payload", json).ok(), expected, "{json}");
        assert_eq!(driver.call_method("state", "").ok(), expected, "{json}");
    }
}

#[test]
fn state_key_must_be_a_well_formed_string() {
    let mut driver = create_evaluator();
    for source in ["cell.state.get()", "cell.state.put(1, 1)", r"cell.state.put('\ud800', 1)"] {
        assert_error(driver.call_method("run", source), HandlerError, "TypeError");
    }
    let source =
        "cell.state.put('a'.repeat(600) + 'b'.repeat(400), 1); cell.state.listKeys('a')[0].length";
    assert_eq!(driver.call_method("run", source).unwrap(), "1000");
}
