//! Calendar time, options, and values that JSON would lose.

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_sdk::testing::{CalendarTime, TestCell};
use cellswarm_sdk::{
    Cell, EventOptions, NoPayload, Raw, Result, SendOptions, Timer, Value, export_cell, json,
    serde_json,
};

fn start(cell: &mut Cell, _: NoPayload) -> Result {
    cell.set_timer("report", Timer::from_cron("0 6 * * *"));
    cell.set_timer(
        "once",
        Timer::from_unix_ms(cell.get_time_ms() + 3_600_000).with_method("report"),
    );
    Ok(())
}

fn report(cell: &mut Cell, _: NoPayload) -> Result {
    let time = cell.get_local_time();
    cell.emit("time", &(time.date, time.hour, time.utc_offset_minutes, cell.is_time_verified()));
    Ok(())
}

fn fail(cell: &mut Cell, case_index: usize) -> Result<Option<f32>> {
    #[derive(serde::Serialize)]
    struct Statistics {
        means: BTreeMap<&'static str, Vec<f64>>,
    }
    match case_index {
        0 => cell.put("a", &Statistics { means: [("ph", vec![1.0, f64::NAN])].into() }),
        1 => cell.emit("a", &json!({ "level": [f64::INFINITY] })),
        2 => cell.set_timer("halt", Timer::from_delay(Duration::ZERO)),
        3 => {
            cell.send_with_options("a/b", "c", &1, SendOptions::default().with_error_method("undo"))
        }
        _ => {}
    }
    Ok(Some(f32::NAN))
}

fn switch_on(cell: &mut Cell, is_retained: bool) -> Result {
    let options = EventOptions::default().with_expiry(Duration::from_secs(2));
    cell.emit_with_fallback("pump", &Raw("ON"), &Raw("OFF"), options.with_retain(is_retained));
    cell.emit_with_options("light", &Raw("ON"), options);
    Ok(())
}

export_cell! { methods: [start, report, fail, switch_on] }

#[test]
fn fallback_becomes_current_at_expiry_and_deletion() {
    let mut cell = TestCell::new(CELL_TYPE, "test/cell");
    let get_values =
        |cell: &TestCell| json!(["pump", "light"].map(|name| cell.get_current_value(name)));
    assert!(cell.call("switch_on", &false).unwrap_err().message.contains("retain: false"));
    cell.call("switch_on", &true).unwrap();
    cell.set_calendar(CalendarTime { unix_ms: 1_806_105_600_000, ..Default::default() });
    cell.advance_time(Duration::from_millis(1999)).unwrap();
    assert_eq!(get_values(&cell), json!(["ON", "ON"]));
    cell.advance_time(Duration::from_millis(1)).unwrap();
    assert_eq!(get_values(&cell), json!(["OFF", null]));
    cell.call("switch_on", &true).unwrap();
    cell.delete_cell();
    assert_eq!(get_values(&cell), json!(["OFF", null]));
}

#[test]
fn calendar_timers_fire_at_local_times() {
    let mut cell = TestCell::new(CELL_TYPE, "test/cell");
    // 2027-03-27T00:00:00Z, one day before summer time.
    let zone = "Europe/Amsterdam".into();
    cell.set_calendar(CalendarTime { unix_ms: 1_806_105_600_000, is_verified: true, zone });
    cell.call("start", &NoPayload).unwrap();
    cell.advance_time(Duration::from_secs(48 * 3600)).unwrap();
    let times: Value = cell.take_events().into_iter().map(|(_, time)| time).collect();
    let expected = json!([
        ["2027-03-27", 2, 60, true],
        ["2027-03-27", 6, 60, true],
        ["2027-03-28", 6, 120, true]
    ]);
    assert_eq!(times, expected);
}

#[test]
fn lost_values_and_unknown_methods_fail_the_run() {
    let mut cell = TestCell::new(CELL_TYPE, "test/cell");
    let expected_texts = [
        r#"value.means["ph"][1] is NaN"#,
        "is infinite",
        r#"unknown method "halt""#,
        r#"unknown method "undo""#,
        "value is NaN",
    ];
    for (index, expected_text) in expected_texts.iter().enumerate() {
        let error = cell.call("fail", &Raw(format!("\u{feff}{index}"))).unwrap_err();
        assert!(error.message.contains(expected_text), "expected {expected_text}, got {error}");
    }
}

#[test]
fn json_macro_accepts_the_syntax_of_serde_json() {
    macro_rules! assert_same_value {
        ($value:tt) => {
            assert_eq!(json!($value), serde_json::json!($value))
        };
    }
    let name = "b";
    assert_same_value!({ "a": [null, -1, 1 + 2, {}, [],], name: name.len(), name.repeat(2): { "c": null }, });
}
