//! A pump. It switches its relay through `pump` events, and a durable timer ends each dose.
//!
//! Each event states the absolute relay state, so a relay that reconnects needs only the last one.

use std::time::Duration;

use cellswarm_sdk::{Cell, EventOptions, NoPayload, Result, Timer, bail, ensure, export_cell};
use farm_messages::{Dose, MAX_DOSE_MS};
use serde::Serialize;

/// "On" expires this long after the timer is due, so that its fallback does not shorten a dose.
const EXPIRY_MARGIN: Duration = Duration::from_secs(1);

#[derive(Serialize)]
struct RelayCommand {
    on: bool,
    dose_id: u64,
}

#[derive(Serialize)]
struct Status {
    on: bool,
    dose_count: u64,
}

fn start_dose(cell: &mut Cell, dose: Dose) -> Result<Status> {
    let Dose { dose_id, duration_ms, .. } = dose;
    ensure!(duration_ms <= MAX_DOSE_MS, "duration_ms is {duration_ms}, above {MAX_DOSE_MS}");
    if let Some(active_dose) = cell.get::<Dose>("dose")? {
        bail!("cannot start dose {dose_id} while dose {} is running", active_dose.dose_id);
    }
    let dose_count = get_status(cell, NoPayload)?.dose_count + 1;
    cell.put("dose_count", &dose_count);
    cell.put("dose", &dose);
    // A late "on" would dose again, whereas a late "off" is always safe.
    let duration = Duration::from_millis(duration_ms);
    let options = EventOptions::default().with_expiry(duration + EXPIRY_MARGIN);
    let [on, off] = [true, false].map(|on| RelayCommand { on, dose_id });
    cell.emit_with_fallback("pump", &on, &off, options);
    cell.set_timer("stop_dose", Timer::from_delay(duration).with_retry_always());
    Ok(Status { on: true, dose_count })
}

/// Called by the timer, or by an operator to end a dose early.
fn stop_dose(cell: &mut Cell, _: NoPayload) -> Result<Status> {
    if let Some(Dose { dose_id, controller, .. }) = cell.get("dose")? {
        cell.delete("dose");
        cell.cancel_timer("stop_dose");
        cell.emit("pump", &RelayCommand { on: false, dose_id });
        if let Some(controller) = controller {
            // A send can fail the run, so a separate run confirms the dose.
            let timer = Timer::from_delay(Duration::ZERO).with_payload(&(controller, dose_id));
            cell.set_timer("confirm_dose", timer.with_retry_always());
        }
    }
    get_status(cell, NoPayload)
}

fn confirm_dose(cell: &mut Cell, (controller, dose_id): (String, u64)) -> Result {
    cell.send(&controller, "finish_dose", &dose_id);
    Ok(())
}

fn get_status(cell: &Cell, _: NoPayload) -> Result<Status> {
    let dose_count = cell.get("dose_count")?.unwrap_or(0);
    Ok(Status { on: cell.get_length("dose").is_some(), dose_count })
}

export_cell! { methods: [start_dose, stop_dose, confirm_dose], read_only: [get_status] }

#[cfg(test)]
mod tests {
    use cellswarm_sdk::{json, testing::TestCell};

    use super::*;

    #[test]
    fn runs_one_timed_dose_at_a_time() {
        let mut pump = TestCell::new(CELL_TYPE, "pump/a");
        let dose = json!({"dose_id": 7, "duration_ms": 500, "controller": "dosing-controller/a"});
        pump.call("start_dose", &dose).unwrap();
        pump.advance_time(Duration::from_millis(499)).unwrap();
        pump.call("start_dose", &dose).unwrap_err();
        assert_eq!(pump.take_events(), [("pump".into(), json!({"on": true, "dose_id": 7}))]);

        pump.advance_time(Duration::from_millis(1)).unwrap();
        assert_eq!(pump.take_events(), [("pump".into(), json!({"on": false, "dose_id": 7}))]);
        assert_eq!(pump.take_sends()[0].payload, 7);
    }

    #[test]
    fn stops_when_the_cell_is_deleted() {
        let mut pump = TestCell::new(CELL_TYPE, "pump/a");
        pump.call("start_dose", &json!({"dose_id": 1, "duration_ms": 500})).unwrap();
        pump.delete_cell();
        assert_eq!(pump.get_current_value("pump"), Some(json!({"on": false, "dose_id": 1})));
    }

    #[test]
    fn stops_even_if_the_controller_name_is_invalid() {
        let mut pump = TestCell::new(CELL_TYPE, "pump/a");
        pump.call("start_dose", &json!({"dose_id": 1, "duration_ms": 1, "controller": "?"}))
            .unwrap();
        pump.advance_time(Duration::from_secs(1)).unwrap_err();
        assert_eq!(pump.call("get_status", &NoPayload).unwrap()["on"], false);
    }
}
