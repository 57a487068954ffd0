//! A grow bed. It keeps statistics of its sensors, and forwards each pH reading to its dosing
//! controller, which by default has the bed's instance name.

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_sdk::{Cell, NoPayload, Result, SendOptions, export_cell};
use farm_messages::{MOISTURE, PH, Quantity, Reading, TEMPERATURE};
use serde::{Deserialize, Serialize};

/// The controller must not dose because of a reading that is older than this.
const READING_LIFETIME: Duration = Duration::from_secs(300);
const SENSOR_PREFIX: &str = "sensor/";

#[derive(Deserialize)]
struct Settings {
    /// `TYPE/NAME` of the dosing controller.
    controller: String,
}

#[derive(Default, Serialize, Deserialize)]
struct SensorStatistics {
    count: u64,
    latest: f64,
    mean: f64,
}

#[derive(Serialize)]
struct Status {
    reading_count: u64,
    sensors: BTreeMap<String, SensorStatistics>,
}

fn configure(cell: &mut Cell, settings: Settings) -> Result {
    cell.put("controller", &settings.controller);
    Ok(())
}

fn record_ph(cell: &mut Cell, reading: Reading) -> Result<SensorStatistics> {
    let get_default = || format!("dosing-controller/{}", cell.instance_name());
    let controller = cell.get("controller")?.unwrap_or_else(get_default);
    let options = SendOptions::default().with_expiry(READING_LIFETIME);
    cell.send_with_options(&controller, "regulate_ph", &reading.value(), options);
    record_reading(cell, PH, reading)
}

fn record_temperature(cell: &mut Cell, reading: Reading) -> Result<SensorStatistics> {
    record_reading(cell, TEMPERATURE, reading)
}

fn record_moisture(cell: &mut Cell, reading: Reading) -> Result<SensorStatistics> {
    record_reading(cell, MOISTURE, reading)
}

fn get_status(cell: &Cell, _: NoPayload) -> Result<Status> {
    let mut status = Status { reading_count: 0, sensors: BTreeMap::new() };
    for (key, statistics) in cell.scan::<SensorStatistics>(SENSOR_PREFIX)? {
        status.reading_count += statistics.count;
        status.sensors.insert(key[SENSOR_PREFIX.len()..].to_owned(), statistics);
    }
    Ok(status)
}

export_cell! {
    methods: [configure, record_ph, record_temperature, record_moisture],
    read_only: [get_status],
}

fn record_reading(
    cell: &mut Cell,
    quantity: Quantity,
    reading: Reading,
) -> Result<SensorStatistics> {
    let value = quantity.check_value(reading.value())?;
    let key = format!("{SENSOR_PREFIX}{}", quantity.name);
    let mut statistics: SensorStatistics = cell.get(&key)?.unwrap_or_default();
    statistics.count += 1;
    statistics.latest = value;
    statistics.mean += (value - statistics.mean) / statistics.count as f64;
    cell.put(&key, &statistics);
    Ok(statistics)
}

#[cfg(test)]
mod tests {
    use cellswarm_sdk::{NoPayload, Raw, json, testing::TestCell};

    #[test]
    fn forwards_only_valid_ph_readings() {
        let mut bed = TestCell::new(super::CELL_TYPE, "grow-bed/a");
        bed.call("record_ph", &Raw("6.5\r\n")).unwrap();
        bed.call("record_ph", &json!({"value": 7})).unwrap();
        bed.call("record_ph", &15).unwrap_err();

        let sends = bed.take_sends();
        assert!(sends.iter().all(|send| send.destination == "dosing-controller/a"));
        assert!(sends.into_iter().map(|send| send.payload).eq([6.5, 7.0]));
        let status = bed.call("get_status", &NoPayload).unwrap();
        assert_eq!(status["sensors"], json!({"ph": {"count": 2, "latest": 7.0, "mean": 6.75}}));
    }
}
