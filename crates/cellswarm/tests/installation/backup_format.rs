//! Restores the files that `scripts/create-backup-fixture` wrote with an earlier build.
//!
//! If this fails, a site could not use its backups. Never regenerate a released fixture.

use crate::support::{Swarm, assert_contains, wait_until};

#[tokio::test]
async fn restores_a_backup_of_format_version_1() {
    let swarm = Swarm::start(3).await;
    swarm.write_file("site.backup", include_bytes!("fixtures/format-1.backup"));
    assert_contains(
        &swarm.run_command("restore site.backup --keep-tokens").unwrap_err(),
        "has no tokens",
    );
    assert_restores_whole_file(&swarm, "");
}

#[tokio::test]
async fn restores_a_backup_of_format_version_2() {
    let swarm = Swarm::start(3).await;
    swarm.write_file("site.backup", include_bytes!("fixtures/format-2.backup"));
    swarm.run_command("time zone Europe/Amsterdam").unwrap();
    swarm.run_command("time sources node-2").unwrap();
    assert_restores_whole_file(&swarm, " --keep-tokens");
    let time = swarm.run_command("time").unwrap();
    assert_eq!([&time["zone"], &time["time_sources"][0]], ["UTC", "node-2"]);
    assert_eq!(swarm.run_command("token list").unwrap()["tokens"].as_array().unwrap().len(), 2);
}

#[tokio::test]
async fn restores_a_backup_of_format_version_3() {
    let swarm = Swarm::start(3).await;
    swarm.write_file("site.backup", include_bytes!("fixtures/format-3.backup"));
    assert_restores_whole_file(&swarm, " --keep-tokens");
}

#[tokio::test]
async fn restores_a_backup_of_format_version_4() {
    let swarm = Swarm::start(3).await;
    swarm.write_file("site.backup", include_bytes!("fixtures/format-4.backup"));
    assert_restores_whole_file(&swarm, " --keep-tokens");
}

#[tokio::test]
async fn restores_a_backup_of_format_version_5() {
    let swarm = Swarm::start(3).await;
    swarm.write_file("site.backup", include_bytes!("fixtures/format-5.backup"));
    assert_restores_whole_file(&swarm, " --keep-tokens");
}

fn assert_restores_whole_file(swarm: &Swarm, flags: &str) {
    assert_eq!(swarm.run_command(&format!("restore site.backup{flags}")).unwrap()["cell_count"], 5);

    assert_contains(&swarm.build_request(0, "GET /v1/routes").send().body, "sensors/first");
    let retry = swarm.build_call(1, "counter/sensor/add", "{}");
    let retry = retry.with_header("Cell-Sender: sensor").with_header("Cell-Sequence: 1").send();
    assert_eq!((retry.body.as_str(), retry.get_header("Cell-Duplicate")), ("1", Some("true")));

    let get_count = |name: &str| {
        swarm
            .build_call(2, &format!("counter/{name}/get"), "")
            .send()
            .expect_json()
            .as_u64()
            .unwrap()
    };
    let inspect_cell =
        |name: &str| swarm.run_command(&format!("cell inspect counter/{name}")).unwrap();
    let initial_count = get_count("periodic");
    wait_until(|| get_count("periodic") > initial_count);
    let due_in_ms = inspect_cell("delayed")["timers"][0]["due_in_ms"].as_u64().unwrap();
    assert!((480_000..=600_000).contains(&due_in_ms), "the timer is due in {due_in_ms} ms");
    wait_until(|| inspect_cell("source")["outbox_count"] == 0);
    assert_eq!(get_count("sink"), 200);

    swarm.build_call(0, "counter/sensor/add", "{}").send().expect_json();
    let exported = swarm.run_command("export site.backup --cell counter/sensor").unwrap();
    assert_eq!([exported["state"]["count"].as_u64().unwrap(), get_count("sensor")], [1, 2]);
    swarm.run_command("restore site.backup --cell counter/sensor").unwrap();
    assert_eq!(get_count("sensor"), 1);
}
