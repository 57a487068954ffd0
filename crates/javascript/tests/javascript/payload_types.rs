//! The check of payloads against their TypeScript annotations.

use cellswarm_engine::testing::assert_error;
use cellswarm_types::ErrorCode::HandlerError;

use crate::{create_driver, inspect_script};

const SOURCE: &str = r#"
    import type { Imported } from "./types";
    type Mode = "auto" | "manual" | -1 | false;
    interface Dose { milliliters: number }
    export interface Recipe extends Dose { mode?: Mode; steps: readonly Dose[] }
    interface Recipe { range?: [min: number, max: number] }
    type Command = { kind: "fill"; liters: number } | { kind: "drain"; valve: string };
    type Tree = { children: Array<Tree> };
    type Wrapper<Dose> = { value: Dose };
    type Ph = number & { brand: "ph" };
    type Circular = Circular;
    enum Level { Low = 1, High }
    function setMode(cell: Cell, mode: Mode = "auto") { return mode; }
    const shared = { setLevel: (cell: Cell, level: Level) => {} };
    const methods = {
      ...shared,
      setMode,
      dose(cell: Cell, { milliliters }: { milliliters: number }) { cell.state.put("a", 1); },
      mix(cell: Cell, recipe: Recipe) {},
      edit: function (cell: Cell, recipe: Partial<Recipe>) {},
      async execute(cell: Cell, command: Command) {},
      walk(cell: Cell, tree: Tree) {},
      record(cell: Cell, values: Record<string, Ph | null>) {},
      pass(cell: Cell, values: [Imported, Wrapper<string>, keyof Dose, {}]) {},
      loop(cell: Cell, value: Circular) {},
    } satisfies object;
    export { methods as default };"#;

#[test]
fn matching_payloads_pass() {
    let mut driver = create_driver(SOURCE);
    for (method, payload) in [
        ("dose", "\u{feff}{\"milliliters\": 1.5, \"extra\": true}"),
        ("setMode", "-1"),
        ("setMode", "false"),
        ("setLevel", "2"),
        ("mix", r#"{"milliliters": 1, "steps": [{"milliliters": 2}], "range": [1, 2]}"#),
        ("edit", r#"{"mode": "manual"}"#),
        ("execute", r#"{"kind": "drain", "valve": "a"}"#),
        ("walk", r#"{"children": [{"children": []}]}"#),
        ("record", r#"{"a": 6.5, "b": null}"#),
        ("pass", r#"[1, {"value": "a"}, 2, 3]"#),
    ] {
        driver.call_method(method, payload).unwrap();
    }
    for absent_payload in ["", "null"] {
        assert_eq!(driver.call_method("setMode", absent_payload).unwrap(), r#""auto""#);
    }
}

#[test]
fn mismatch_is_refused_with_its_path_before_the_method_runs() {
    let mut driver = create_driver(SOURCE);
    for (method, payload, expected_text) in [
        ("dose", r#"{"mililiters": 5}"#, "payload.milliliters is missing, expected number"),
        ("dose", r#"{"milliliters": "nan"}"#, r#"payload.milliliters is "nan", expected number"#),
        ("dose", r#"{"milliliters": 1e999}"#, "payload.milliliters is Infinity"),
        ("dose", "", "payload is missing, expected { milliliters: number }"),
        ("dose", "null", "payload is null"),
        ("setMode", r#""Auto""#, r#"expected "auto" | "manual" | -1 | false | undefined"#),
        ("setLevel", "0", "payload is 0, expected 1 | 2"),
        ("mix", r#"{"steps": []}"#, "payload.milliliters is missing"),
        ("edit", r#"{"steps": [{}]}"#, "payload.steps[0].milliliters is missing"),
        ("edit", r#"{"range": [1]}"#, "payload.range is [1], expected [number, number]"),
        ("edit", r#"{"mode": null}"#, "payload.mode is null"),
        ("edit", "[]", "payload is []"),
        ("execute", r#"{"kind": "drain", "liters": 1}"#, "payload.valve is missing"),
        ("walk", r#"{"children": [{"children": [7]}]}"#, "payload.children[0].children[0] is 7"),
        ("record", r#"{"a b": "7"}"#, r#"payload["a b"] is "7", expected number | null"#),
        ("loop", "1", "levels deep"),
    ] {
        assert_error(driver.call_method(method, payload), HandlerError, expected_text);
    }
    assert!(driver.state.is_empty());
}

#[test]
fn description_has_the_expanded_type_of_each_method() {
    let methods = inspect_script(SOURCE).unwrap().methods;
    for (name, expected_type) in [
        ("execute", r#"{ kind: "fill"; liters: number } | { kind: "drain"; valve: string }"#),
        ("walk", "{ children: Tree[] }"),
        ("record", "{ [key: string]: number | null }"),
    ] {
        let method = methods.iter().find(|method| method.name == name).unwrap();
        assert_eq!(method.payload_type.as_deref(), Some(expected_type));
    }
}
