//! A climate zone. It switches its fan through `fan` events, with hysteresis, and leaves the fan
//! on if its temperature sensor stops reporting.

use std::time::Duration;

use cellswarm_sdk::{Cell, EventOptions, NoPayload, Result, Timer, export_cell};
use farm_messages::{Reading, TEMPERATURE};
use serde::{Deserialize, Serialize};

const DEFAULT_MAX_TEMPERATURE: f64 = 26.0;
const HYSTERESIS: f64 = 1.0;
const CHECK_PERIOD: Duration = Duration::from_secs(60);
/// An "on" command falls back to "off" after this time. Each check renews it.
const COMMAND_LIFETIME: Duration = Duration::from_secs(180);

#[derive(Default, Serialize, Deserialize)]
struct Status {
    is_fan_on: bool,
    /// `None` while the sensor is not reporting.
    temperature: Option<f64>,
    reading_time_ms: u64,
    reading_count: u64,
}

fn set_max_temperature(cell: &mut Cell, max_temperature: f64) -> Result {
    cell.put("max_temperature", &TEMPERATURE.check_value(max_temperature)?);
    Ok(())
}

fn record_temperature(cell: &mut Cell, reading: Reading) -> Result<Status> {
    let temperature = TEMPERATURE.check_value(reading.value())?;
    let mut status = get_status(cell, NoPayload)?;
    if status.temperature.replace(temperature).is_none() {
        cell.set_timer("check_sensor", Timer::from_period(CHECK_PERIOD));
    }
    status.reading_time_ms = cell.get_time_ms();
    status.reading_count += 1;
    let max_temperature = cell.get("max_temperature")?.unwrap_or(DEFAULT_MAX_TEMPERATURE);
    let threshold = if status.is_fan_on { max_temperature - HYSTERESIS } else { max_temperature };
    if status.is_fan_on != (temperature > threshold) {
        status.is_fan_on = !status.is_fan_on;
        emit_fan_command(cell, status.is_fan_on);
    }
    cell.put("status", &status);
    Ok(status)
}

/// Counts readings instead of comparing times, because calendar time can be corrected.
fn check_sensor(cell: &mut Cell, _: NoPayload) -> Result {
    let mut status = get_status(cell, NoPayload)?;
    let is_silent = cell.get("checked_reading_count")? == Some(status.reading_count);
    cell.put("checked_reading_count", &status.reading_count);
    if is_silent && status.temperature.take().is_some() {
        cell.emit("alarm", "the temperature sensor stopped reporting");
        status.is_fan_on = true;
        cell.put("status", &status);
    }
    if status.is_fan_on {
        emit_fan_command(cell, true);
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

fn emit_fan_command(cell: &mut Cell, on: bool) {
    #[derive(Serialize)]
    struct FanCommand {
        on: bool,
    }
    let options = EventOptions::default();
    let options = if on { options.with_expiry(COMMAND_LIFETIME) } else { options };
    cell.emit_with_fallback("fan", &FanCommand { on }, &FanCommand { on: false }, options);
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
        zone.call("record_temperature", &-127).unwrap_err();
        zone.advance_time(CHECK_PERIOD).unwrap();
        assert_eq!(zone.take_events(), [("fan".into(), json!({"on": true}))]);
    }
}
