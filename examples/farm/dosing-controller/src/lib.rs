//! A dosing controller. When the pH is too high, it runs its acid pump for one timed dose, then
//! ignores readings until the solution has mixed. By default the pump has its instance name.

use std::time::Duration;

use cellswarm_sdk::{Cell, NoPayload, Result, SendOptions, Timer, ensure, export_cell};
use farm_messages::{Dose, MAX_DOSE_MS, PH, Reading};
use serde::{Deserialize, Serialize};

/// The time after the end of a dose within which the pump must confirm it.
const PUMP_TIMEOUT: Duration = Duration::from_secs(60);
/// Ends the current phase.
const PHASE_TIMER: &str = "end_phase";

#[derive(Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Settings {
    /// `TYPE/NAME` of the pump.
    pump: Option<String>,
    max_ph: f64,
    dose_ms: u64,
    mixing_ms: u32,
}

impl Default for Settings {
    fn default() -> Self {
        Self { pump: None, max_ph: 6.5, dose_ms: 1000, mixing_ms: 2000 }
    }
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Phase {
    #[default]
    Idle,
    Dosing,
    Mixing,
}

#[derive(Default, Serialize, Deserialize)]
struct Status {
    phase: Phase,
    reading_count: u64,
    /// Also the ID of the latest dose.
    dose_count: u64,
}

fn configure(cell: &mut Cell, settings: Settings) -> Result<Settings> {
    let dose_ms = settings.dose_ms;
    ensure!(dose_ms <= MAX_DOSE_MS, "dose_ms is {dose_ms}, above the limit of {MAX_DOSE_MS}");
    PH.check_value(settings.max_ph)?;
    cell.put("settings", &settings);
    Ok(settings)
}

fn regulate_ph(cell: &mut Cell, reading: Reading) -> Result<Status> {
    let ph = PH.check_value(reading.value())?;
    update_status(cell, |cell, settings, status| {
        status.reading_count += 1;
        if status.phase != Phase::Idle || ph <= settings.max_ph {
            return;
        }
        status.phase = Phase::Dosing;
        status.dose_count += 1;
        let (dose_id, duration_ms) = (status.dose_count, settings.dose_ms);
        let pump = settings.pump.unwrap_or_else(|| format!("pump/{}", cell.instance_name()));
        let dose = Dose { dose_id, duration_ms, controller: Some(cell.name()) };
        // The dose must not start after this cell has stopped waiting for it.
        let options = SendOptions::default().with_expiry(PUMP_TIMEOUT);
        cell.send_with_options(&pump, "start_dose", &dose, options);
        let timeout = Duration::from_millis(duration_ms) + PUMP_TIMEOUT;
        cell.set_timer(PHASE_TIMER, Timer::from_delay(timeout).with_retry_always());
    })
}

/// Receives the pump's confirmation. One that arrives after its timeout is ignored.
fn finish_dose(cell: &mut Cell, dose_id: u64) -> Result<Status> {
    update_status(cell, |cell, settings, status| {
        if status.phase == Phase::Dosing && dose_id == status.dose_count {
            status.phase = Phase::Mixing;
            let mixing_time = Duration::from_millis(settings.mixing_ms.into());
            cell.set_timer(PHASE_TIMER, Timer::from_delay(mixing_time).with_retry_always());
        }
    })
}

fn end_phase(cell: &mut Cell, _: NoPayload) -> Result<Status> {
    update_status(cell, |cell, _, status| {
        if status.phase == Phase::Dosing {
            cell.emit("alarm", &format!("the pump did not confirm dose {}", status.dose_count));
        }
        status.phase = Phase::Idle;
    })
}

fn get_status(cell: &Cell, _: NoPayload) -> Result<Status> {
    Ok(cell.get("status")?.unwrap_or_default())
}

export_cell! { methods: [configure, regulate_ph, finish_dose, end_phase], read_only: [get_status] }

fn update_status(
    cell: &mut Cell,
    update: impl FnOnce(&mut Cell, Settings, &mut Status),
) -> Result<Status> {
    let settings = cell.get("settings")?.unwrap_or_default();
    let mut status = get_status(cell, NoPayload)?;
    update(cell, settings, &mut status);
    cell.put("status", &status);
    Ok(status)
}

#[cfg(test)]
mod tests {
    use cellswarm_sdk::{json, testing::TestCell};

    use super::*;

    #[test]
    fn doses_again_only_after_mixing() {
        let mut controller = TestCell::new(CELL_TYPE, "dosing-controller/a");
        controller.call("regulate_ph", &99).unwrap_err();
        for ph in [6.0, 7.0, 7.0] {
            controller.call("regulate_ph", &ph).unwrap();
        }
        controller.call("finish_dose", &1).unwrap();
        assert_eq!(controller.call("regulate_ph", &7).unwrap()["phase"], "mixing");
        controller.advance_time(Duration::from_secs(2)).unwrap();
        controller.call("regulate_ph", &7).unwrap();

        let sends = controller.take_sends();
        assert!(sends.iter().all(|send| send.destination == "pump/a"));
        assert!(sends.iter().map(|send| &send.payload["dose_id"]).eq([1, 2]));
        assert_eq!(controller.take_events(), []);
    }

    #[test]
    fn emits_an_alarm_if_the_pump_does_not_confirm() {
        let mut controller = TestCell::new(CELL_TYPE, "dosing-controller/a");
        controller.call("regulate_ph", &7).unwrap();
        controller.advance_time(2 * PUMP_TIMEOUT).unwrap();
        let expected_event = ("alarm".into(), json!("the pump did not confirm dose 1"));
        assert_eq!(controller.take_events(), [expected_event]);
    }
}
