//! Deployment, rollback, and the distribution of the catalog and code.

use std::time::{Duration, Instant};

use cellswarm_launcher::Signal;
use cellswarm_membership::{DEFAULT_WEIGHT, Placement, PlacementMember};
use cellswarm_types::{CellName, ReplicaId};
use serde_json::json;

use crate::support::{ADD_ONE, GET_COUNT, Swarm, assert_contains, wait_until};

fn create_script(release: u32) -> String {
    format!("export default {{ version() {{ return {release}; }} }};")
}

#[track_caller]
fn assert_release(swarm: &Swarm, expected: u32) {
    for index in 0..swarm.cluster.nodes.len() {
        let reply = swarm.build_call(index, &format!("app/{index}/version"), "{}").send();
        assert_eq!(reply.expect_json(), expected);
    }
}

#[tokio::test]
async fn runs_the_acknowledged_deployment_through_every_node() {
    let swarm = Swarm::start(4).await;
    for release in [1, 2, 2, 3] {
        assert_eq!(swarm.deploy_script("app", &create_script(release))["deployment"], release);
        assert_release(&swarm, release);
    }
    swarm.write_file("broken.wasm", &cellswarm_examples::KV[..1000]);
    assert_contains(
        &swarm.run_command("deploy broken.wasm --type app").unwrap_err(),
        "invalid_request",
    );
    assert_release(&swarm, 3);

    let rollback = swarm.run_command("deployment rollback --type app").unwrap();
    assert_eq!(json!([rollback["deployment"], rollback["rollback_of"]]), json!([4, 2]));
    assert_release(&swarm, 2);
    let history = swarm.run_command("deployment list --type app").unwrap();
    assert_eq!(history["deployments"].as_array().unwrap().len(), 4);
}

#[tokio::test]
async fn orders_concurrent_deployments() {
    let swarm = Swarm::start(3).await;
    let threads = [0, 1, 2, 3, 4, 5].map(|release| {
        let request = swarm.build_request(release as usize % 3, "PUT /v1/types/app");
        let request =
            request.with_body(&create_script(release)).with_header("Cell-Timeout-Ms: 30000");
        std::thread::spawn(move || {
            (request.send().expect_json()["deployment"].as_u64().unwrap(), release)
        })
    });
    let mut deployments = threads.map(|thread| thread.join().unwrap());
    deployments.sort_unstable();
    assert_eq!(deployments.map(|(number, _)| number), [1, 2, 3, 4, 5, 6]);
    assert_release(&swarm, deployments[5].1);
}

#[tokio::test]
async fn updates_a_node_that_missed_a_deployment() {
    let mut swarm = Swarm::start(3).await;
    swarm.deploy_script("app", &create_script(1));
    assert_release(&swarm, 1);
    swarm.cluster.nodes[2].kill_process();
    let deployment = swarm.deploy_script("app", &create_script(2));
    swarm.restart_node(2, "/readyz");

    let file_name = format!("module-{}.dat", deployment["module_hash"].as_str().unwrap());
    wait_until(|| swarm.cluster.nodes[2].data_directory().join(&file_name).exists());
    assert_release(&swarm, 2);
}

/// A takeover waits for the cell's code, so the failover limit applies to a fetch.
#[tokio::test]
async fn fetches_modules_within_the_failover_limit_while_two_peers_are_paused() {
    let swarm = Swarm::start_with_options(5, |options| options.replica_count = 5).await;
    let releases = 0..16;
    for release in releases.clone() {
        let deployment = swarm.deploy_script(&format!("app-{release}"), &create_script(release));
        swarm.build_call(0, &format!("app-{release}/a/version"), "{}").send().expect_json();
        let file_name = format!("module-{}.dat", deployment["module_hash"].as_str().unwrap());
        let path = swarm.cluster.nodes[0].data_directory().join(file_name);
        wait_until(|| std::fs::remove_file(&path).is_ok());
    }
    swarm.cluster.nodes[1..3].iter().for_each(|node| node.send_signal(Signal::STOP).unwrap());

    let start_time = Instant::now();
    std::thread::scope(|scope| {
        for release in releases {
            let request = swarm.build_request(0, &format!("GET /v1/modules/app-{release}"));
            scope
                .spawn(move || assert_contains(&request.send().body, &format!("return {release}")));
        }
    });
    let duration = start_time.elapsed();
    assert!(duration < Duration::from_secs(5), "the fetches took {duration:?}");
}

#[tokio::test]
async fn serves_cells_after_a_restart_without_the_catalog_cell() {
    let mut swarm = Swarm::start(5).await;
    let catalog_majority = &list_target_indexes(&swarm, "$catalog/main")[..2];
    let keeps_majority = |name: &String| {
        let targets = list_target_indexes(&swarm, name);
        !catalog_majority.iter().all(|index| targets.contains(index))
    };
    let cell = (0..).map(|index| format!("kv/{index}")).find(keeps_majority).unwrap();
    swarm.build_call(0, &format!("{cell}/add"), ADD_ONE).send().expect_json();

    swarm.cluster.nodes.iter_mut().for_each(|node| node.kill_process());
    let survivors: Vec<_> = (0..5).filter(|index| !catalog_majority.contains(index)).collect();
    survivors.iter().for_each(|&index| swarm.restart_node(index, "/healthz"));

    for (count, &index) in (2..).zip(&survivors) {
        let reply = swarm.build_call(index, &format!("{cell}/add"), ADD_ONE).send();
        assert_eq!(reply.expect_json()["value"], count);
    }
    let build_call = |address| {
        swarm.build_call(survivors[0], address, GET_COUNT).with_header("Cell-Timeout-Ms: 500")
    };
    for call in [
        build_call("absent/a/get"),
        build_call("kv/a/absent"),
        build_call("kv/a/get").with_token("wrong"),
    ] {
        assert_contains(&call.send().expect_error(503, "unavailable").to_string(), "catalog");
    }
}

#[tokio::test]
async fn restores_corrupt_module_and_catalog_files_from_system_cells() {
    let mut swarm = Swarm::start(3).await;
    let types = swarm.run_command("deployment list").unwrap();
    let module_file =
        format!("module-{}.dat", types["deployments"][0]["module_hash"].as_str().unwrap());
    for node in &mut swarm.cluster.nodes {
        let paths = [&module_file, "catalog.dat"].map(|name| node.data_directory().join(name));
        wait_until(|| paths.iter().all(|path| path.exists()));
        node.kill_process();
        paths.iter().for_each(|path| std::fs::write(path, "corrupt").unwrap());
    }
    (0..3).for_each(|index| swarm.restart_node(index, "/healthz"));
    let call = swarm.build_call(0, "kv/a/add", ADD_ONE).with_header("Cell-Timeout-Ms: 30000");
    assert_eq!(call.send().expect_json()["value"], 1);
}

/// Returns the indexes of the nodes on which placement puts `cell_name`.
/// The deployment waits for its second chunk, while the swarm deletes the first as unused.
#[tokio::test]
async fn stores_a_module_again_that_was_deleted_during_its_deployment() {
    let swarm = Swarm::start(5).await;
    let catalog_targets = list_target_indexes(&swarm, "$catalog/main");
    let is_available =
        |targets: &[usize], paused: &[usize]| !paused.iter().all(|index| targets.contains(index));
    let find_placement = |release| {
        let source = format!("{} // {}", create_script(release), "x".repeat(150_000));
        let hash = cellswarm_control::ModuleId::compute(source.as_bytes()).format_hash();
        let [first, second] =
            [0, 1].map(|index| list_target_indexes(&swarm, &format!("$module/{hash}-{index}")));
        let paused = [second[0], second[1]];
        (!paused.contains(&0)
            && is_available(&first, &paused)
            && is_available(&catalog_targets, &paused))
        .then_some((source, hash, paused))
    };
    let (source, hash, paused) = (0..1000).find_map(find_placement).unwrap();
    swarm.deploy_script("app", &source);
    swarm.run_command("deployment remove --type app").unwrap();

    let nodes = &swarm.cluster.nodes;
    paused.iter().for_each(|&index| nodes[index].send_signal(Signal::STOP).unwrap());
    swarm.write_file("module.js", &source);
    let request = swarm.build_request(0, "PUT /v1/types/app").with_body("@module.js");
    let deployment = std::thread::spawn(|| request.with_header("Cell-Timeout-Ms: 60000").send());
    let deleted_chunk = format!("chunk=$module/{hash}-0");
    let mut logs =
        nodes.iter().cycle().map(|node| std::fs::read_to_string(node.log_path()).unwrap());
    while !logs.next().unwrap().contains(&deleted_chunk) {
        assert!(!deployment.is_finished(), "the deployment ended before the deletion");
        std::thread::sleep(Duration::from_millis(20));
    }
    paused.iter().for_each(|&index| nodes[index].send_signal(Signal::CONT).unwrap());
    deployment.join().unwrap().expect_json();

    for node in nodes {
        let path = node.data_directory().join(format!("module-{hash}.dat"));
        wait_until(|| std::fs::remove_file(&path).is_ok());
    }
    assert!(swarm.build_request(0, "GET /v1/modules/app").send().body == source);
}

fn list_target_indexes(swarm: &Swarm, cell_name: &str) -> Vec<usize> {
    let members = swarm.cluster.nodes.iter().zip(0..).map(|(node, index)| PlacementMember {
        name: node.options.name.clone(),
        replica: ReplicaId(index),
        power: Some(node.options.power.clone()),
        rack: Some(node.options.rack.clone()),
        weight: DEFAULT_WEIGHT,
    });
    let cell: CellName = serde_json::from_value(json!(cell_name)).unwrap();
    let replicas = Placement::new(&members.collect::<Vec<_>>(), 3).select_replicas(cell.id());
    replicas.iter().map(|replica| replica.0 as usize).collect()
}

#[tokio::test]
async fn checks_payloads_and_keeps_the_log_of_a_read_out_of_the_cell() {
    let source = r#"export const readOnly = ["get"];
        interface Dose { milliliters: number }
        export default {
          dose: (cell: Cell, dose: Dose) => cell.state.put("ratio", 10 / dose.milliliters),
          get(cell: Cell) { console.log("reading the ratio"); return cell.state.get("ratio"); },
        };"#;
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("app", source);
    let types = swarm.build_request(1, "GET /v1/types").send().expect_json();
    assert_eq!(types["types"][0]["methods"][0]["payload_type"], "{ milliliters: number }");

    let call_dose = |payload| swarm.build_call(2, "app/a/dose", payload).send();
    call_dose(r#"{"milliliters":5}"#).expect_json();
    for (payload, expected_text) in [
        (r#"{"mililiters":5}"#, "payload.milliliters is missing"),
        (r#"{"milliliters":0}"#, r#"state["ratio"] is Infinity"#),
    ] {
        let error = call_dose(payload).expect_error(422, "handler_error");
        assert_contains(error["message"].as_str().unwrap(), expected_text);
    }

    let reads = [0, 1].map(|index| swarm.build_call(index, "app/a/get", "").send());
    assert_eq!(reads[1].expect_json(), 2);
    assert_eq!(
        reads[0].get_header("Cell-Version").unwrap(),
        reads[1].get_header("Cell-Version").unwrap()
    );
    wait_until(|| {
        let mut logs =
            swarm.cluster.nodes.iter().flat_map(|node| std::fs::read_to_string(node.log_path()));
        logs.any(|log| log.contains("reading the ratio"))
    });
}
