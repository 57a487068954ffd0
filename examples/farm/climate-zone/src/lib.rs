//! A climate zone. It switches its fan through `fan` events, with hysteresis, and leaves the fan
//! on if its temperature sensor stops reporting.

use std::time::Duration;

use cellswarm_sdk::{Cell, NoPayload, Result, Timer, export_cell};
use farm_messages::Reading;
use serde::{Deserialize, Serialize};

const DEFAULT_MAX_TEMPERATURE: f64 = 26.0;
const HYSTERESIS: f64 = 1.0;
const SENSOR_TIMEOUT_MS: u64 = 60_000;

#[derive(Default, Serialize, Deserialize)]
struct Status {
    is_fan_on: bool,
    /// `None` while the sensor is not reporting.
    temperature: Option<f64>,
    reading_time_ms: u64,
    reading_count: u64,
}

fn set_max_temperature(cell: &mut Cell, max_temperature: f64) -> Result {
    cell.put("max_temperature", &max_temperature);
    Ok(())
}

fn record_temperature(cell: &mut Cell, reading: Reading) -> Result<Status> {
    let mut status = get_status(cell, NoPayload)?;
    if status.temperature.replace(reading.value()).is_none() {
        cell.set_timer(
            "check_sensor",
            Timer::from_period(Duration::from_millis(SENSOR_TIMEOUT_MS)),
        );
    }
    status.reading_time_ms = cell.get_time_ms();
    status.reading_count += 1;
    let max_temperature = cell.get("max_temperature")?.unwrap_or(DEFAULT_MAX_TEMPERATURE);
    let threshold = if status.is_fan_on { max_temperature - HYSTERESIS } else { max_temperature };
    Ok(set_fan(cell, status, reading.value() > threshold))
}

fn check_sensor(cell: &mut Cell, _: NoPayload) -> Result {
    let status = get_status(cell, NoPayload)?;
    if cell.get_time_ms() >= status.reading_time_ms + SENSOR_TIMEOUT_MS {
        cell.cancel_timer("check_sensor");
        cell.emit("alarm", "the temperature sensor stopped reporting");
        set_fan(cell, Status { temperature: None, ..status }, true);
    }
    Ok(())
}

fn get_status(cell: &Cell, _: NoPayload) -> Result<Status> {
    Ok(cell.get("status")?.unwrap_or_default())
}

export_cell! {
    methods: [set_max_temperature, record_temperature, check_sensor],
    read_only: [get_status],
}

/// Stores `status` with the new fan state, and emits an event if that state has changed.
fn set_fan(cell: &mut Cell, status: Status, is_fan_on: bool) -> Status {
    #[derive(Serialize)]
    struct FanCommand {
        on: bool,
    }
    if status.is_fan_on != is_fan_on {
        cell.emit("fan", &FanCommand { on: is_fan_on });
    }
    let status = Status { is_fan_on, ..status };
    cell.put("status", &status);
    status
}

#[cfg(test)]
mod tests {
    use cellswarm_sdk::{json, testing::TestCell};

    use super::*;

    #[test]
    fn switches_the_fan_with_hysteresis() {
        let mut zone = TestCell::new(CELL_TYPE, "climate-zone/a");
        for (temperature, is_fan_on) in [(25.5, false), (26.5, true), (25.5, true), (24.5, false)] {
            assert_eq!(
                zone.call("record_temperature", &temperature).unwrap()["is_fan_on"],
                is_fan_on
            );
        }
        assert_eq!(zone.take_events().len(), 2);
    }

    #[test]
    fn starts_the_fan_when_the_sensor_stops() {
        let mut zone = TestCell::new(CELL_TYPE, "climate-zone/a");
        zone.call("record_temperature", &20).unwrap();
        zone.advance_time(Duration::from_secs(30)).unwrap();
        zone.call("record_temperature", &20).unwrap();
        zone.advance_time(Duration::from_secs(59)).unwrap();
        assert_eq!(zone.take_events(), []);

        zone.advance_time(Duration::from_secs(60)).unwrap();
        assert_eq!(zone.take_events().pop(), Some(("fan".into(), json!({"on": true}))));
        assert_eq!(zone.get_timer_delay("check_sensor"), None);
    }
}
