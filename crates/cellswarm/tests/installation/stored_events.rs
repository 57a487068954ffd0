//! Opens the disks and the backup that `scripts/create-event-fixture` wrote with release 0.3.0.
//!
//! Each cell stores an "ON" that was not current in that release, because its timer had failed.

use std::process::Command;

use crate::disk_format::{extract_fixture, start_recent_fixture};
use crate::support::{Swarm, check_output};

/// Returns the arguments with which a Mosquitto client connects to the first node, and `flags`.
pub fn build_mqtt_arguments(swarm: &Swarm, token: &str, flags: &str) -> Vec<String> {
    let address = swarm.cluster.nodes[0].mqtt_address();
    let (ip, port) = (address.ip(), address.port());
    format!("-h {ip} -p {port} -u valve -P {token} {flags}").split(' ').map(String::from).collect()
}

/// Returns the first `count` payloads that `mosquitto_sub` receives with `flags`.
pub fn receive_payloads(swarm: &Swarm, token: &str, count: usize, flags: &str) -> String {
    let arguments = build_mqtt_arguments(swarm, token, &format!("-W 60 -C {count} {flags}"));
    let output = check_output(Command::new("mosquitto_sub").args(arguments));
    String::from_utf8(output.unwrap()).unwrap()
}

fn verify_current_values(swarm: &Swarm) {
    let read_values = |cell: &str| {
        let filters =
            ["light", "pump", "mode"].map(|name| format!("-t cells/{cell}/events/{name}"));
        receive_payloads(swarm, swarm.cluster.token(), 2, &filters.join(" "))
    };
    // Values arrive in token order, so "ON" would be the second.
    assert_eq!(read_values("doser/a"), "DIM\nAUTO\n");
    for cell in ["doser/a", "doser/b"] {
        swarm.run_command(&format!("timer cancel {cell} stop")).unwrap();
        assert_eq!(read_values(cell), "DIM\nAUTO\n", "{cell}");
    }
}

#[tokio::test]
async fn upgrade_keeps_current_values_and_sessions_and_revives_no_value() {
    let swarm = start_recent_fixture("format-3-events").await;
    verify_current_values(&swarm);
    let token = std::fs::read_to_string(swarm.directory.path().join("token")).unwrap();
    let flags = "-c -i valve -q 2 -t cells/doser/+/events/valve";
    assert_eq!(receive_payloads(&swarm, token.trim(), 1, flags), "PULSE\n");
}

#[tokio::test]
async fn restore_of_backup_format_2_keeps_current_values_and_revives_no_value() {
    let swarm = Swarm::start(3).await;
    let directory = tempfile::tempdir().unwrap();
    extract_fixture("format-3-events", directory.path());
    swarm.run_command(&format!("restore {}/site.backup", directory.path().display())).unwrap();
    verify_current_values(&swarm);
}
