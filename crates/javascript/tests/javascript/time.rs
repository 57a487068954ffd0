//! Calendar time and local time.

use cellswarm_types::{CalendarTime, Invocation};
use serde_json::{Value, json};

use crate::create_evaluator;

#[test]
fn local_time_follows_the_zone_of_the_site() {
    let mut driver = create_evaluator();
    // 2027-07-01T02:30:00.250Z
    let calendar = CalendarTime {
        unix_ms: 1_814_409_000_250,
        is_verified: true,
        zone: "America/Los_Angeles".into(),
    };
    let local_time = json!({
        "year": 2027, "month": 6, "day": 30, "hour": 19, "minute": 30, "second": 0,
        "millisecond": 250, "weekday": 3, "date": "2027-06-30", "utcOffsetMinutes": -420,
        "timeZone": "America/Los_Angeles",
    });
    for (source, expected) in [
        ("[Date.now(), cell.isTimeVerified]", json!([calendar.unix_ms, true])),
        ("cell.getLocalTime()", local_time),
        (
            "const a = new Date(); [a.getDay(), a.getHours(), a.getTimezoneOffset()]",
            json!([3, 19, 420]),
        ),
        ("`${new Date()}`", json!("Wed Jun 30 2027 19:30:00 GMT-0700")),
        ("new Date().toLocaleString()", json!("6/30/2027, 7:30:00 PM")),
        (
            "new Date().toLocaleTimeString('en-US', { timeZone: 'Asia/Kolkata', hour12: false })",
            json!("08:00:00"),
        ),
        ("new Date(new Date().setHours(6, 0, 0, 0))", json!("2027-06-30T13:00:00.000Z")),
        ("new Date(2027, 2, 14, 2, 30)", json!("2027-03-14T10:30:00.000Z")),
        ("new Date(2027, 10, 7, 1, 30)", json!("2027-11-07T08:30:00.000Z")),
        ("new Date('2027-01-02T06:00')", json!("2027-01-02T14:00:00.000Z")),
        ("new Date('2027-01-02T06:00-01:00')", json!("2027-01-02T07:00:00.000Z")),
        ("new Date('2027-01-02')", json!("2027-01-02T00:00:00.000Z")),
        ("new Date(Date.parse(Date()))", json!("2027-07-01T02:30:00.000Z")),
        ("new Date(new Date().toISOString())", json!("2027-07-01T02:30:00.250Z")),
        ("String(new Date('?'))", json!("Invalid Date")),
    ] {
        let invocation =
            Invocation { calendar: calendar.clone(), ..driver.create_invocation("run", source) };
        let reply = driver.run_invocation(invocation).result.unwrap().reply;
        assert_eq!(serde_json::from_slice::<Value>(&reply).unwrap(), expected, "{source}");
    }
    assert_eq!(driver.call_method("run", "cell.isTimeVerified").unwrap(), "false");
}
