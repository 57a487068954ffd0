//! Compares what the devices sent and received with what the cells committed.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cellswarm_client::{CellName, Client, FencingToken, Notification};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::farm::Bed;
use super::relay_check::{RelayCommand, check_relay_record};
use super::{POLL_INTERVAL, REQUEST_TIMEOUT};

#[derive(Default, Serialize)]
pub struct Verification {
    pub acknowledged_write_count: u64,
    pub committed_dose_count: u64,
    /// Lower than `committed_dose_count` if a relay was disconnected for a whole dose.
    pub executed_dose_count: usize,
    pub received_command_count: usize,
    pub violations: Vec<String>,
}

/// The reply of `get_status`. Each cell type has some of these fields.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(default)]
struct Status {
    reading_count: u64,
    dose_count: u64,
    on: bool,
}

/// Call it after the sensors have stopped, while the relays still run.
pub async fn verify_beds(client: &Client, beds: &[Bed]) -> Result<Verification> {
    let mut verification = Verification::default();
    let statuses =
        try_join_all(beds.iter().map(|bed| wait_for_last_dose(client, bed, REQUEST_TIMEOUT)))
            .await?;
    for (bed, [grow_bed, controller, pump]) in beds.iter().zip(statuses) {
        let committed = read_committed_commands(client, &bed.cells[2], pump).await?;
        let (received, acknowledged_count) = (bed.commands.borrow(), bed.acknowledged_count.get());
        verification.acknowledged_write_count += acknowledged_count;
        verification.committed_dose_count += pump.dose_count;
        verification.received_command_count += received.len();
        let counts = [
            ("readings", grow_bed.reading_count, acknowledged_count),
            ("readings", controller.reading_count, acknowledged_count),
            ("doses", pump.dose_count, controller.dose_count),
        ];
        for (cell, (unit, actual, expected)) in bed.cells.iter().zip(counts) {
            if actual != expected {
                verification
                    .violations
                    .push(format!("{cell} counted {actual} {unit}, expected {expected}"));
            }
        }
        if pump.on {
            verification.violations.push(format!("{}: the pump did not stop", bed.name));
        }
        match check_relay_record(&received, &committed) {
            Ok(dose_count) => verification.executed_dose_count += dose_count,
            Err(violation) => verification.violations.push(format!("{}: {violation}", bed.name)),
        }
    }
    Ok(verification)
}

/// Returns the statuses of the bed's cells when nothing is in progress, or after `timeout`.
async fn wait_for_last_dose(client: &Client, bed: &Bed, timeout: Duration) -> Result<[Status; 3]> {
    let start_time = Instant::now();
    loop {
        let mut statuses = [Status::default(); 3];
        for (status, cell) in statuses.iter_mut().zip(&bed.cells) {
            *status = client.call_json(cell, "get_status", &()).await?;
        }
        let [grow_bed, controller, pump] = statuses;
        let last_command = bed.commands.borrow().last().copied().unwrap_or_default();
        let is_idle = controller.reading_count == grow_bed.reading_count
            && (pump.on, pump.dose_count) == (false, controller.dose_count)
            && last_command == RelayCommand { on: false, dose_id: controller.dose_count };
        if is_idle || start_time.elapsed() > timeout {
            return Ok(statuses);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Reads the pump's events over HTTP, which is independent of their delivery over MQTT.
/// The "on" commands have expired by now, so each is inferred from the "off" that ended its dose.
async fn read_committed_commands(
    client: &Client,
    pump: &CellName,
    status: Status,
) -> Result<Vec<RelayCommand>> {
    let mut subscription = client.subscribe_to_events(pump, Some(FencingToken::default()));
    let mut commands = Vec::new();
    while commands.len() as u64 + 2 * u64::from(status.on) < 2 * status.dose_count {
        match subscription.receive_notification().await? {
            Notification::Event(event) => {
                let command: RelayCommand = serde_json::from_slice(&event.payload)?;
                if !command.on {
                    ensure!(
                        !commands.is_empty() || command.dose_id == 1,
                        "{pump} no longer stores its events before dose {}",
                        command.dose_id
                    );
                    commands.extend([RelayCommand { on: true, ..command }, command]);
                }
            }
            // Each expired "on" is a gap.
            Notification::Gap => {}
        }
    }
    Ok(commands)
}
