//! The rolling upgrade, and the refusal of incompatible releases.

use std::net::UdpSocket;
use std::process::Stdio;
use std::time::Duration;

use cellswarm_launcher::Signal;
use cellswarm_transport::wire::{Datagram, SetupHeader, decode_datagram};
use cellswarm_types::version::MIN_CLUSTER_VERSION;
use serde_json::Value;

use crate::support::{BINARY, Swarm, assert_contains, wait_until};

const NODE_COUNT: usize = 5;

fn stop_node(swarm: &mut Swarm, index: usize) {
    let node = &mut swarm.cluster.nodes[index];
    node.send_signal(Signal::TERM).unwrap();
    wait_until(|| {
        node.poll_exit().inspect(|status| assert!(status.success(), "{status}")).is_some()
    });
}

/// The swarm starts on the binary that `CELLSWARM_PREVIOUS_BINARY` names, by default this one.
#[tokio::test]
async fn rolling_upgrade_under_load_fails_no_request() {
    let mut swarm = Swarm::start_with_options(NODE_COUNT, |options| {
        let previous_binary =
            std::env::var_os("CELLSWARM_PREVIOUS_BINARY").unwrap_or(BINARY.into());
        options.binary = options.directory.join("cellswarm");
        std::os::unix::fs::symlink(previous_binary, &options.binary).unwrap();
    })
    .await;
    let installed_binary = swarm.directory.path().join("cellswarm");
    std::fs::remove_file(&installed_binary).unwrap();
    std::os::unix::fs::symlink(BINARY, &installed_binary).unwrap();

    let mut restart_count = 0;
    while restart_count < NODE_COUNT {
        let arguments = format!(
            "bench --prefix {restart_count} --cells 50 --rate 200 --warm-up 0 --duration 15 --json"
        );
        let mut command = swarm.build_command(&arguments);
        command.env("CELLSWARM_URL", swarm.cluster.list_urls().join(",")).stdout(Stdio::piped());
        let mut bench = tokio::process::Command::from(command).kill_on_drop(true).spawn().unwrap();
        let inspection = format!("cell inspect blob/{restart_count}-0");
        wait_until(|| {
            swarm.run_command(&inspection).is_ok_and(|cell| cell["version"].as_u64() > Some(3))
        });
        loop {
            stop_node(&mut swarm, restart_count % NODE_COUNT);
            swarm.restart_node(restart_count % NODE_COUNT, "/readyz");
            // A restart counts only if the load has lasted until its end.
            if bench.try_wait().unwrap().is_some() {
                break;
            }
            restart_count += 1;
        }
        let output = bench.wait_with_output().await.unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(report["is_verified"] == true && report["error_count"] == 0, "{report}");
        let [count, p99, max] = ["message_count", "p99_ms", "max_ms"].map(|key| &report[key]);
        println!("{restart_count} restarts, {count} messages, p99 {p99} ms, maximum {max} ms");
    }
}

#[tokio::test]
async fn refuses_a_peer_with_another_wire_version() {
    let swarm = Swarm::start(3).await;
    let node = &swarm.cluster.nodes[0];
    let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
    peer.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let (version, id) = (MIN_CLUSTER_VERSION + 1, 7);
    let expected =
        format!("uses wire version {version} and this node supports {MIN_CLUSTER_VERSION} to");
    // The node limits the rate of such warnings.
    wait_until(|| {
        peer.send_to(&SetupHeader::Initiation { version, id }.encode(), node.listen_address())
            .unwrap();
        std::fs::read_to_string(node.log_path()).unwrap().contains(&expected)
    });
    let mut reply = [0; 64];
    let length = peer.recv(&mut reply).unwrap();
    let refusal = SetupHeader::Refusal { version: MIN_CLUSTER_VERSION, id };
    assert_eq!(decode_datagram(&reply[..length]).unwrap(), Datagram::Setup(refusal, &[]));
}

#[tokio::test]
async fn refuses_a_data_directory_of_another_format_version() {
    let mut swarm = Swarm::start(3).await;
    stop_node(&mut swarm, 0);
    let node = &mut swarm.cluster.nodes[0];
    let identity_path = node.data_directory().join("identity");
    let version = 99u32.to_le_bytes();
    let identity = [version, crc32fast::hash(&version).to_le_bytes()].concat();
    std::fs::write(&identity_path, &identity).unwrap();

    node.start_process().unwrap();
    wait_until(|| node.poll_exit().is_some_and(|status| status.code() == Some(1)));
    let log = std::fs::read_to_string(node.log_path()).unwrap();
    assert_contains(&log, "has storage format version 99, but this build supports only version");
    assert_eq!(std::fs::read(identity_path).unwrap(), identity);
}
