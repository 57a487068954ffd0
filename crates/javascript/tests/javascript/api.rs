//! The cell API of `cell.d.ts`.

use cellswarm_engine::testing::assert_error;
use cellswarm_types::{EmittedEvent, ErrorCode, TimerSchedule, TimerSetting};

use crate::create_driver;

#[test]
fn typescript_method_commits_every_kind_of_effect() {
    let mut driver = create_driver(
        r#"export default {
          dose(cell: Cell, { milliliters }: { milliliters: number }) {
            cell.state.put("total", (cell.state.get<number>("total") ?? 0) + milliliters);
            cell.emit("pump", { on: true });
            cell.setTimer("stop", { delayMs: milliliters * 100 });
            cell.setTimer("poll", { periodMs: 500, method: "stop", payload: [1] });
            cell.cancelTimer("flush");
            cell.send("kv/usage", "add", { key: cell.instanceName, amount: milliliters });
            return { total: cell.state.get("total") };
          },
          stop() {},
        };"#,
    );
    driver.call_method("dose", r#"{"milliliters": 2}"#).unwrap();
    let effects = driver.run_method("dose", r#"{"milliliters": 3}"#).result.unwrap();
    assert_eq!(effects.reply, r#"{"total":5}"#);
    assert_eq!(effects.events, [EmittedEvent::new("pump", r#"{"on":true}"#.into())]);
    assert_eq!(effects.sends[0].payload, r#"{"key":"cell","amount":3}"#);
    let once = TimerSetting::new("stop", "".into(), TimerSchedule::Delay { delay_ms: 300 });
    let schedule = TimerSchedule::Period { delay_ms: 500, period_ms: 500 };
    let periodic = TimerSetting::new("stop", "[1]".into(), schedule);
    let expected_timers = [("stop", Some(once)), ("poll", Some(periodic)), ("flush", None)];
    assert_eq!(effects.timers, expected_timers.map(|(name, setting)| (name.into(), setting)));
    assert_error(
        driver.call_method("dose", "{}"),
        ErrorCode::HandlerError,
        "milliliters is missing",
    );
    assert_error(driver.call_method("dose", "ON"), ErrorCode::HandlerError, "invalid payload");
    assert_error(driver.call_method("toString", ""), ErrorCode::UnknownMethod, "toString");
}

#[test]
fn state_supports_scans_and_ranges() {
    let mut driver = create_driver(
        r#"export default { run({ state }) {
          for (const key of ["a/2", "b", "a/é", "a/1"]) state.put(key, [key]);
          state.delete("a/2");
          state.writeRange("raw", 0, Uint8Array.of(1, 2, 3));
          state.writeRange("raw", 2, Uint8Array.of(0, 254, 255).subarray(1));
          return [state.scan("a/"), state.getLength("raw"), [...state.readRange("raw", 1, 9)]];
        } };"#,
    );
    let expected_reply = r#"[[["a/1",["a/1"]],["a/é",["a/é"]]],4,[2,254,255]]"#;
    assert_eq!(driver.call_method("run", "").unwrap(), expected_reply);
}

#[test]
fn time_and_random_numbers_come_from_the_invocation() {
    let mut driver = create_driver(
        "export default { async run() {
          console.log(await Date.now(), new Date(), new Date(5).getTime());
          return [Math.random(), Math.random()].filter((value) => value >= 0 && value < 1);
        } };",
    );
    let invocation = driver.create_invocation("run", "");
    let outcome = driver.run_invocation(invocation.clone());
    assert_eq!(outcome, driver.run_invocation(invocation));
    assert_eq!(outcome.log_lines, [r#"1000 "1970-01-01T00:00:01.000Z" 5"#]);
    let effects = outcome.result.unwrap();
    assert!(outcome.has_read_time);
    assert_ne!(effects.reply, driver.call_method("run", "").unwrap());
}

#[test]
fn text_payloads_bypass_json() {
    let mut driver = create_driver(
        r#"export const textPayload = ["relay"];
        export default { relay: (cell, text) => cell.emitText("power", text) };"#,
    );
    for (payload, expected) in [
        ("ON", "ON"),
        ("ON\r\n\0", "ON"),
        (r#""ON""#, "ON"),
        (r#""\"ON\"\n""#, "\"ON\"\n"),
        (r#""ON" or "OFF""#, r#""ON" or "OFF""#),
        (r#"{"on": 1}"#, r#"{"on": 1}"#),
    ] {
        let effects = driver.run_method("relay", payload).result.unwrap();
        assert_eq!(effects.events, [EmittedEvent::new("power", expected.into())]);
    }
}

#[test]
fn migration_hook_runs_once_after_an_upgrade_from_wasm() {
    let source = r#"export default { get: (cell) => cell.state.get("a") };
        export function migrate({ state }, source) { state.put("a", [state.get("a"), source]); }"#;
    let mut driver = create_driver(source);
    driver.deploy_module(cellswarm_examples::KV);
    driver.call_method("put", r#"{"key":"a","value":7}"#).unwrap();
    driver.deploy_module(source);
    for _ in 0..2 {
        assert_eq!(driver.call_method("get", "").unwrap(), "[7,2]");
    }
}

#[test]
fn exceptions_name_the_line_in_the_original_source() {
    let source = "\u{feff}interface Request {
          level: Level;
        }

        enum Level { Low, High }
        function check(request: Request): void { if (request.level) throw new Error(Level[1]); }
        export default {
          run(cell: Cell, request: Request) {
            check(request);

            return cell.state.get('absent').field;
          },
        };";
    for source in [source.to_owned(), source.replace('\n', "\r\n")] {
        let mut driver = create_driver(&source);
        let expected_message = "Error: High (line 6)\n    at check (line 6)\n    at run (line 9)";
        let code = ErrorCode::HandlerError;
        assert_error(driver.call_method("run", r#"{"level":1}"#), code, expected_message);
        assert_error(driver.call_method("run", r#"{"level":0}"#), code, "of undefined (line 11)");
    }
}
