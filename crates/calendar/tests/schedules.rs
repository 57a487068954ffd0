//! Schedules across daylight saving, outages, zone changes and steps of calendar time.

use cellswarm_calendar::{CronSchedule, find_next_cron_time, validate_cron};
use cellswarm_types::CalendarTime;
use jiff::Timestamp;

/// In 2027 its clocks jump from 02:00 to 03:00 on 28 March, and back on 31 October, at 01:00 UTC.
const ZONE: &str = "Europe/Amsterdam";

/// `text` is a UTC time in 2027, without the year.
fn parse_time(text: &str) -> u64 {
    format!("2027-{text}Z").parse::<Timestamp>().unwrap().as_millisecond() as u64
}

struct TestTimer {
    schedule: CronSchedule,
    now: CalendarTime,
}

impl TestTimer {
    fn new(expression: &str, zone: &str, start: &str) -> Self {
        let now = CalendarTime { unix_ms: parse_time(start), is_verified: true, zone: zone.into() };
        Self { schedule: CronSchedule::new(expression.into(), &now), now }
    }

    /// Polls the schedule each minute until `end`.
    #[track_caller]
    fn assert_firings(&mut self, end: &str, expected: &[&str]) {
        let mut firings = Vec::new();
        while self.now.unix_ms < parse_time(end) {
            if self.schedule.basis.is_obsolete(&self.now) {
                self.schedule.reschedule(&self.now, false);
            }
            while self.schedule.find_last_due(self.now.unix_ms).is_some() {
                self.schedule.advance(self.now.unix_ms);
                let time = Timestamp::from_millisecond(self.now.unix_ms as i64).unwrap();
                firings.push(time.to_string()[5..16].to_owned());
            }
            self.now.unix_ms += 60_000;
        }
        assert_eq!(firings, expected);
    }
}

#[test]
fn skipped_local_time_fires_once_at_the_jump() {
    TestTimer::new("15,45 2 * * *", ZONE, "03-27T01:30")
        .assert_firings("03-29T00:30", &["03-27T01:45", "03-28T01:00", "03-29T00:15"]);
}

#[test]
fn repeated_local_time_fires_once() {
    TestTimer::new("30 2 * * *", ZONE, "10-30T12:00")
        .assert_firings("11-01T12:00", &["10-31T00:30", "11-01T01:30"]);
    TestTimer::new("30 2 * * *", ZONE, "10-31T01:10")
        .assert_firings("10-31T12:00", &["10-31T01:30"]);
    let next = find_next_cron_time("30 2 * * *", ZONE, parse_time("10-31T01:10"));
    assert_eq!(next, Some(parse_time("11-01T01:30")));
}

#[test]
fn hourly_schedule_keeps_its_interval_through_daylight_saving() {
    // Lord Howe Island changes its offset by 30 minutes.
    let starts =
        [(ZONE, "10-30T22:00"), (ZONE, "03-27T22:00"), ("Australia/Lord_Howe", "04-03T12:00")];
    for (zone, start) in starts {
        let TestTimer { mut schedule, now } = TestTimer::new("*/5 * * * *", zone, start);
        for time in (1..100).map(|index| now.unix_ms + index * 300_000) {
            assert_eq!(schedule.next.unix_ms, time, "{zone} {start}");
            assert_eq!(schedule.find_last_due(time).unwrap().unix_ms, time);
            assert_eq!(find_next_cron_time("*/5 * * * *", zone, time - 1), Some(time));
            schedule.advance(time);
        }
    }
    TestTimer::new("30 * * * *", ZONE, "10-31T00:00")
        .assert_firings("10-31T03:00", &["10-31T00:30", "10-31T01:30", "10-31T02:30"]);
}

#[test]
fn hourly_schedule_handles_an_outage_and_a_step_back_in_the_repeated_hour() {
    let mut timer = TestTimer::new("*/20 * * * *", ZONE, "10-31T00:30");
    timer.now.unix_ms = parse_time("10-31T01:10");
    timer.assert_firings("10-31T01:30", &["10-31T01:10", "10-31T01:20"]);
    timer.now.unix_ms = parse_time("10-31T00:10");
    timer.assert_firings("10-31T02:10", &["10-31T01:40", "10-31T02:00"]);
}

#[test]
fn missed_times_fire_once() {
    let mut timer = TestTimer::new("0 6 * * *", "UTC", "01-01T00:00");
    timer.now.unix_ms = parse_time("01-05T12:00");
    let last_due = timer.schedule.find_last_due(timer.now.unix_ms).unwrap();
    assert_eq!(last_due.unix_ms, parse_time("01-05T06:00"));
    timer.assert_firings("01-06T12:00", &["01-05T12:00", "01-06T06:00"]);
}

#[test]
fn step_back_fires_only_times_that_have_not_fired() {
    let mut timer = TestTimer::new("0 6 * * *", "UTC", "01-02T12:00");
    timer.now.unix_ms = parse_time("01-02T05:00");
    timer.assert_firings("01-03T06:01", &["01-02T06:00", "01-03T06:00"]);
    timer.now.unix_ms = parse_time("01-03T03:01");
    timer.assert_firings("01-04T12:00", &["01-04T06:00"]);
}

#[test]
fn schedule_continues_after_the_correction_of_a_wrong_date() {
    let mut timer = TestTimer::new("0 6 * * *", "UTC", "12-01T00:00");
    timer.assert_firings("12-01T12:00", &["12-01T06:00"]);
    timer.now.unix_ms = parse_time("01-01T12:00");
    timer.assert_firings("01-02T12:00", &["01-02T06:00"]);
}

#[test]
fn schedule_continues_after_a_step_back_of_more_than_3_hours() {
    for wrong_time in ["01-07T19:00", "01-01T22:01"] {
        let mut timer = TestTimer::new("0 22 * * *", "UTC", "01-01T19:00");
        timer.schedule.advance(parse_time(wrong_time));
        timer.assert_firings("01-02T23:00", &["01-01T22:00", "01-02T22:00"]);
    }
}

#[test]
fn zone_change_neither_repeats_nor_omits_a_day() {
    let mut timer = TestTimer::new("0 6 * * *", "UTC", "01-01T00:00");
    timer.assert_firings("01-01T07:00", &["01-01T06:00"]);
    timer.now.zone = "America/New_York".into();
    timer.assert_firings("01-03T01:00", &["01-02T11:00"]);
    timer.now.zone = "Asia/Tokyo".into();
    timer.assert_firings("01-04T00:00", &["01-03T01:00", "01-03T21:00"]);
}

#[test]
fn hourly_schedule_continues_through_a_zone_change() {
    let mut timer = TestTimer::new("0 * * * *", "UTC", "01-01T11:30");
    timer.assert_firings("01-01T12:30", &["01-01T12:00"]);
    timer.now.zone = "America/Los_Angeles".into();
    timer.assert_firings("01-01T14:30", &["01-01T13:00", "01-01T14:00"]);
}

#[test]
fn zone_change_neither_repeats_nor_omits_an_hourly_occurrence() {
    for zone in [ZONE, "America/New_York"] {
        for is_step_first in [false, true] {
            let mut timer = TestTimer::new("0 * * * *", "UTC", "01-01T09:30");
            timer.assert_firings("01-01T10:05", &["01-01T10:00"]);
            for is_step in [is_step_first, !is_step_first] {
                if is_step {
                    timer.now.unix_ms -= 30 * 60_000;
                } else {
                    timer.now.zone = zone.into();
                }
                timer.schedule.reschedule(&timer.now, false);
            }
            timer.assert_firings("01-01T11:30", &["01-01T11:00"]);
        }
        let mut overdue_timer = TestTimer::new("0 * * * *", "UTC", "01-01T09:30");
        overdue_timer.now.unix_ms = parse_time("01-01T10:10");
        overdue_timer.now.zone = zone.into();
        overdue_timer.assert_firings("01-01T11:30", &["01-01T10:10", "01-01T11:00"]);
    }
}

#[test]
fn last_due_time_can_be_in_the_first_instance_of_the_repeated_hour() {
    for expression in ["20 * * * *", "20 1,2 * * *"] {
        let timer = TestTimer::new(expression, ZONE, "10-30T23:17");
        for now in ["10-31T01:00", "10-31T01:02"] {
            let last_due = timer.schedule.find_last_due(parse_time(now)).unwrap();
            assert_eq!(last_due.unix_ms, parse_time("10-31T00:20"), "{expression} at {now}");
        }
    }
}

#[test]
fn refuses_expressions_that_are_malformed_or_never_match() {
    for expression in ["0 6 * * *", "*/5 * * * * *", "0 0 29 2 *", "0 6 * * MON-FRI", "@daily"] {
        assert_eq!(validate_cron(expression), Ok(()));
    }
    for expression in ["", "0 6 * *", "60 * * * *", "*/0 * * * *", "0 0 30 2 *", "é * * * *"] {
        assert!(validate_cron(expression).unwrap_err().contains(expression), "{expression}");
    }
}

#[test]
fn refuses_a_step_that_exceeds_its_field() {
    assert_eq!(validate_cron("*/60 */60 */24 */31 */12 */7"), Ok(()));
    for expression in [
        "*/90 * * * * *",
        "*/90 * * * *",
        "5,0-59/61 * * * *",
        "0 */36 * * *",
        "0 0 */45 * *",
        "0 0 1 */18 *",
        "0 0 * * */14",
    ] {
        assert!(validate_cron(expression).unwrap_err().contains("the step"), "{expression}");
    }
}
