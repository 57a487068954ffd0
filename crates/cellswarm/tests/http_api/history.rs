//! `cell.recordSample`, `cell history` and their route.

use serde_json::{Value, json};

use crate::support::{Swarm, assert_contains, check_output, wait_until};

const BED: &str = r#"export const readOnly = ["peek"];
export default {
  record(cell, ph) { cell.recordSample("ph", ph); },
  divide(cell, [left, right]) { cell.recordSample("ph", 1); cell.recordSample("ph", left / right); },
  recordMany(cell, count) { for (let index = 0; index < count; index++) cell.recordSample("s" + index, 1); },
  forget(cell, name) { cell.deleteSeries(name); },
  peek(cell) { cell.recordSample("ph", 1); },
  history: () => "a method",
};"#;
const WHOLE_SERIES: &str = "cell history bed/a ph --interval 36500d";

fn summarize_series(swarm: &Swarm) -> Value {
    let sample = &swarm.run_command(WHOLE_SERIES).unwrap()["samples"][0];
    json!([sample["minimum"], sample["mean"], sample["maximum"], sample["count"]])
}

#[tokio::test]
async fn counts_each_sample_once_through_failovers() {
    let mut swarm = Swarm::start(3).await;
    swarm.deploy_script("bed", BED);
    for sequence in 1..=9 {
        let send_reading = |swarm: &Swarm| {
            let request = swarm.build_call(sequence % 3, "bed/a/record", &sequence.to_string());
            let header = format!("Cell-Sequence: {sequence}");
            request.with_header("Cell-Sender: probe").with_header(&header).send()
        };
        wait_until(|| send_reading(&swarm).status == 200);
        if sequence % 3 == 0 {
            let host = swarm.run_command("cell inspect bed/a").unwrap()["host"].clone();
            let index =
                swarm.cluster.nodes.iter().position(|node| node.options.name == host).unwrap();
            swarm.restart_node(index, "/readyz");
            wait_until(|| send_reading(&swarm).status == 200);
        }
    }
    assert_eq!(summarize_series(&swarm), json!([1.0, 5.0, 9.0, 9]));
    let history = swarm.run_command("cell history bed/a ph --since 1h").unwrap();
    assert_eq!(history["interval_ms"], 10_000);
    let text = check_output(&mut swarm.build_command(WHOLE_SERIES)).unwrap();
    assert_contains(str::from_utf8(&text).unwrap(), "1.0      5.0   9.0      9");
}

#[tokio::test]
async fn refuses_bad_samples_and_queries() {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("bed", BED);
    swarm.build_call(0, "bed/a/record", "6.51").send().expect_json();
    for (method, payload, code, text) in [
        ("divide", "[0, 0]", "handler_error", "series ph is NaN; it must be finite"),
        ("divide", "[1, 0]", "handler_error", "series ph is inf"),
        ("record", r#""6.5""#, "handler_error", r#"must be a number, got "6.5""#),
        ("peek", "null", "handler_error", "read-only"),
        ("recordMany", "16", "state_too_large", "limit of 16 series"),
        ("recordMany", "257", "handler_error", "the sample count is 257"),
    ] {
        let response = swarm.build_call(1, &format!("bed/a/{method}"), payload).send();
        assert_contains(response.expect_error(422, code)["message"].as_str().unwrap(), text);
    }
    assert_eq!(summarize_series(&swarm), json!([6.51, 6.51, 6.51, 1]));
    assert_eq!(swarm.run_command("cell history bed/a").unwrap(), json!({"series": ["ph"]}));
    assert_eq!(swarm.build_call(0, "bed/a/history", "null").send().expect_json(), "a method");

    let build_read = |path: &str| swarm.build_request(2, &format!("GET /v1/cells/bed/{path}"));
    for query in ["since=yesterday", "since=1h&until=2h", "interval=often", "sinse=1h"] {
        build_read(&format!("a/history/ph?{query}")).send().expect_error(400, "invalid_request");
    }
    build_read("b/history/ph").send().expect_error(404, "unknown_cell");
    let error = build_read("a/history/pH").send().expect_error(404, "not_found");
    assert_contains(error["message"].as_str().unwrap(), "its series are: ph");
    let (_, token) = swarm.create_token("--scope read --cell bed/b");
    for path in ["a/history", "a/history/ph"] {
        build_read(path).with_token(&token).send().expect_error(403, "forbidden");
    }
    swarm.build_call(0, "bed/a/forget", r#""ph""#).send().expect_json();
    swarm.build_call(0, "bed/a/recordMany", "16").send().expect_json();
    build_read("a/history/ph").send().expect_error(404, "not_found");
}

#[tokio::test]
async fn returns_from_a_backup() {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("bed", BED);
    swarm.build_call(0, "bed/a/record", "6").send().expect_json();
    swarm.run_command("backup site.backup").unwrap();
    let exported = swarm.run_command("export site.backup").unwrap();
    assert_eq!(exported["history"]["ph"]["samples"][0]["mean"], 6.0);

    swarm.build_call(0, "bed/a/record", "7").send().expect_json();
    swarm.run_command("restore site.backup --cell bed/a").unwrap();
    assert_eq!(summarize_series(&swarm), json!([6.0, 6.5, 7.0, 2]));
    swarm.run_command("cell delete bed/a").unwrap();
    assert_contains(&swarm.run_command(WHOLE_SERIES).unwrap_err(), "its series are: none");
    swarm.run_command("restore site.backup --cell bed/a").unwrap();
    assert_eq!(summarize_series(&swarm), json!([6.0, 6.0, 6.0, 1]));

    let destination = Swarm::start(3).await;
    let path = swarm.directory.path().join("site.backup");
    destination.run_command(&format!("restore {}", path.display())).unwrap();
    assert_eq!(summarize_series(&destination), json!([6.0, 6.0, 6.0, 1]));
}
