//! Finds failing cells with `errors`, `status` and metrics.

use serde_json::{Value, json};

use crate::support::{Swarm, assert_contains, wait_until};

const SENSOR: &str = r#"export default {
  report(cell, reading) { if (reading > 14) throw Error(`pH ${reading} is impossible`); },
  schedule(cell) { cell.setTimer("later", { delayMs: 0, method: "report", payload: 20 }); },
  forward(cell) { cell.send("probe/destination", "report", 30); },
  flood(cell) { for (let index = 0; index < 200; index++) { cell.emit("a", 1); console.log(1); } },
};"#;

fn report_reading(swarm: &Swarm, cell: &str, reading: u32) {
    let response = swarm.build_call(0, &format!("{cell}/report"), &reading.to_string()).send();
    assert_eq!(response.status, if reading > 14 { 422 } else { 200 });
}

fn list_cell_names(list: &Value) -> Vec<&str> {
    list["cells"].as_array().unwrap().iter().map(|cell| cell["cell"].as_str().unwrap()).collect()
}

#[tokio::test]
async fn lists_failed_calls_timers_and_sends_through_failover_and_restart() {
    let mut swarm = Swarm::start(3).await;
    let deployment = swarm.deploy_script("sensor", SENSOR);
    swarm.deploy_script("probe", SENSOR);
    report_reading(&swarm, "sensor/working", 7);
    report_reading(&swarm, "sensor/call", 15);
    report_reading(&swarm, "sensor/call", 16);
    for call in
        ["sensor/timer schedule", "sensor/send forward", "sensor/call flood", "sensor/call flood"]
    {
        swarm.run_command(&format!("call {call}")).unwrap();
    }
    wait_until(|| swarm.run_command("errors").unwrap()["cell_count"] == 4);
    let metrics: String =
        (0..3).map(|index| swarm.build_request(index, "GET /metrics").send().body).collect();
    assert_contains(&metrics, r#"cellswarm_cell_errors_total{type="sensor",source="call"} 2"#);
    assert_contains(&metrics, r#"cellswarm_cell_errors_total{type="sensor",source="send"} 1"#);

    let assert_errors = |swarm: &Swarm| {
        let list = swarm.run_command("errors --type sensor --since 1h --timeout 30").unwrap();
        assert_eq!(list_cell_names(&list), ["sensor/call", "sensor/send", "sensor/timer"]);
        assert_eq!(list["is_complete"], true);
        let [call, send, timer] = [0, 1, 2].map(|index| &list["cells"][index]["errors"][0]);
        assert_eq!(
            json!([call["count"], send["target"], timer["target"]]),
            json!([2, "probe/destination", "later"])
        );
        assert_contains(call["message"].as_str().unwrap(), "pH 16 is impossible");
        assert!(call["first_time"].as_str() >= Some(deployment["deployed_at"].as_str().unwrap()));
    };
    for index in [1, 2] {
        swarm.cluster.nodes[index].kill_process();
        swarm.wait_for_status(index, "down");
        assert_errors(&swarm);
        swarm.restart_node(index, "/readyz");
    }
    swarm.cluster.nodes.iter_mut().for_each(|node| node.kill_process());
    (0..3).for_each(|index| swarm.restart_node(index, "/healthz"));
    assert_errors(&swarm);

    let list = swarm.run_command("errors --since 2100-01-01T00:00:00+01:00").unwrap();
    assert_eq!(list_cell_names(&list), ["sensor/timer"], "its timer is still failing");
    let (_, token) = swarm.create_token("--scope read --type probe");
    let list = swarm.build_request(0, "GET /v1/errors").with_token(&token).send().expect_json();
    assert_eq!(list_cell_names(&list), ["probe/destination"]);
    swarm
        .build_request(0, "GET /v1/errors?since=yesterday")
        .send()
        .expect_error(400, "invalid_request");
    swarm.run_command("cell delete probe/destination").unwrap();
    assert_eq!(swarm.run_command("errors --type probe").unwrap()["cell_count"], 0);
}

#[tokio::test]
async fn counts_failed_calls_in_the_status_and_lists_them_in_pages() {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("sensor", SENSOR);
    let cell_count: usize =
        std::env::var("CELLSWARM_TEST_CELL_COUNT").map_or(210, |count| count.parse().unwrap());
    let expected: Vec<_> = (0..cell_count).map(|index| format!("sensor/{index:06}")).collect();
    std::thread::scope(|scope| {
        for cells in expected.chunks(cell_count.div_ceil(16)) {
            scope.spawn(|| cells.iter().for_each(|cell| report_reading(&swarm, cell, 15)));
        }
    });
    wait_until(|| {
        report_reading(&swarm, &expected[0], 15);
        swarm.run_command("status").unwrap()["errors_per_second"].as_f64() > Some(0.0)
    });
    for limit in [3, 1000] {
        let start_time = std::time::Instant::now();
        let list = swarm.run_command(&format!("errors --limit {limit}")).unwrap();
        println!("errors --limit {limit} took {:?} with {cell_count} cells", start_time.elapsed());
        assert_eq!(list_cell_names(&list), expected[..limit.min(cell_count)]);
        assert_eq!(list["cell_count"], cell_count);
    }
}

#[tokio::test]
async fn a_narrow_token_learns_nothing_about_other_cells() {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("sensor", SENSOR);
    swarm.deploy_script("probe", SENSOR);
    report_reading(&swarm, "sensor/own", 15);
    report_reading(&swarm, "probe/other", 30);
    let (_, token) = swarm.create_token("--scope read --cell sensor/own");
    let fetch_json = |path: &str| {
        swarm.build_request(0, &format!("GET {path}")).with_token(&token).send().expect_json()
    };
    let list_paths = [
        "/v1/errors?limit=1",
        "/v1/errors?limit=1&order=recent",
        "/v1/errors?limit=1&after=sensor/own",
        "/v1/cells?limit=1",
        "/v1/cells?limit=2",
        "/v1/cells?limit=1&search=secret",
    ];
    let initial_pages = list_paths.map(fetch_json);
    assert_eq!(list_cell_names(&initial_pages[0]), ["sensor/own"]);
    for prefix in ('a'..='z').chain('A'..='Z') {
        report_reading(&swarm, &format!("sensor/{prefix}-secret"), 15);
    }
    assert_eq!(list_paths.map(fetch_json), initial_pages);

    let other_paths = ["/v1/cells/sensor/own", "/v1/status", "/v1/types"];
    for body in initial_pages.into_iter().chain(other_paths.map(fetch_json)) {
        for text in ["secret", "probe", "pH 30"] {
            assert!(!body.to_string().contains(text), "{text} is in {body}");
        }
    }
}
