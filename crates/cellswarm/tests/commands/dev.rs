//! `dev` and `demo`.

use std::os::unix::fs::PermissionsExt;

use cellswarm_launcher::Signal;
use cellswarm_testbed::wait_until;
use rustix::process::{Pid, kill_process, test_kill_process};
use tokio::net::TcpStream;
use tokio::process::Command;

use crate::project::{ADD_PAYLOAD, BackgroundCommand, Project};

async fn start_dev(project: &Project, flags: &str) -> BackgroundCommand {
    let mut dev = project.spawn_command(format!("dev --json {flags}").trim_end());
    dev.read_json_line().await;
    dev
}

fn to_pid(pid: u32) -> Pid {
    Pid::from_raw(pid as i32).unwrap()
}

#[tokio::test]
async fn stops_its_nodes_on_any_signal_and_resumes_with_their_data() {
    let project = Project::new();
    let runs = [("--nodes 5", Signal::TERM), ("", Signal::INT), ("", Signal::KILL)];
    for (expected_value, (flags, signal)) in (1..).zip(runs) {
        let mut dev = start_dev(&project, flags).await;
        let nodes = project.read_cluster_file().unwrap().nodes;
        assert_eq!(nodes.len(), 5);
        let reply = project.run_command(&format!("call kv/a add {ADD_PAYLOAD}")).await;
        assert_eq!(reply, format!("{{\"value\":{expected_value}}}\n"));
        project.assert_failure("dev", "another cluster is running").await;

        kill_process(to_pid(dev.child.id().unwrap()), signal).unwrap();
        let is_graceful = signal != Signal::KILL;
        assert_eq!(dev.child.wait().await.unwrap().success(), is_graceful);
        assert_eq!(project.read_cluster_file().is_none(), is_graceful);
        for node in nodes {
            let address = node.url.trim_start_matches("http://");
            wait_until("the node exits", async || Ok(TcpStream::connect(address).await.is_err()))
                .await
                .unwrap();
        }
    }
}

#[tokio::test]
async fn cluster_file_restarts_a_killed_node_without_its_data() {
    let project = Project::new();
    let _dev = start_dev(&project, "-- --max-connections 99").await;
    let metadata = project.get_path(".cellswarm/cluster.json").metadata().unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    let node = project.read_cluster_file().unwrap().nodes.pop().unwrap();
    assert_eq!([&node.name, &node.power, &node.rack], ["node-7", "strip-1", "rack-1"]);
    assert_eq!(node.command.last().unwrap(), "99");

    kill_process(to_pid(node.pid), Signal::KILL).unwrap();
    wait_until("dev reaps the node", async || Ok(test_kill_process(to_pid(node.pid)).is_err()))
        .await
        .unwrap();
    std::fs::remove_dir_all(&node.data_dir).unwrap();
    let mut command = Command::new(&node.command[0]);
    let _node = command.args(&node.command[1..]).env_clear().kill_on_drop(true).spawn().unwrap();
    let call = format!("call kv/a add {ADD_PAYLOAD} --url {} --timeout 60", node.url);
    assert_eq!(project.run_json_command(&call).await["payload"]["value"], 1);
}

#[tokio::test]
async fn deploys_a_watched_file_after_each_change() {
    let project = Project::new();
    let path = project.get_path("greeter.js");
    std::fs::write(&path, "a syntax error").unwrap();
    let _dev = start_dev(&project, "--nodes 3 --replicas 3 --watch greeter.js").await;
    for revision in [1, 2] {
        std::fs::write(&path, format!("export default {{ greet() {{ return {revision}; }} }};"))
            .unwrap();
        wait_until("the type exists", async || {
            Ok(project.run_command("deployment list").await.contains("greeter"))
        })
        .await
        .unwrap();
        let is_deployed = async || {
            Ok(project.run_json_command("call greeter/a greet").await["payload"] == revision)
        };
        wait_until("the new code answers", is_deployed).await.unwrap();
    }
}

#[tokio::test]
async fn names_the_cause_of_a_failed_start() {
    let project = Project::new();
    project.assert_failure("dev --nodes 3", "3 nodes cannot hold 5 replicas").await;
    project.assert_failure("dev --watch missing.ts", "missing.ts is not a file").await;
    project.assert_failure("dev -- --unknown-flag", "--unknown-flag").await;
}

#[tokio::test]
async fn demo_runs_its_doses_through_kills_a_pause_and_a_partition() {
    let report = Project::new().run_json_command("demo").await;
    let faults = [0, 1, 2, 3].map(|index| &report["stages"][index]["fault"]);
    assert_eq!(faults, ["host", "power_domain", "pause", "partition"]);
    assert!(report["verification"]["executed_dose_count"].as_u64() > Some(48));
    assert!(report["verification"]["acknowledged_write_count"].as_u64() > Some(1000));
}
