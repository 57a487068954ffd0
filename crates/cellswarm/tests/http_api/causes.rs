//! `cell.message`, the inheritance of causes, and private methods.

use serde_json::{Value, json};

use crate::support::{Swarm, assert_contains, wait_until};

/// `forward` passes a message along `route`, and its last cell sets a timer.
const METHODS: &str = r#"export const readOnly = ["list", "peek"], privateMethods = ["finish"];
export default {
  forward(cell, [next, ...route]) {
    if (next) cell.send(next, "forward", route, { onReply: "finish" });
    else cell.setTimer("finish", { delayMs: 3000 });
    return recordMessage(cell);
  },
  finish: (cell) => recordMessage(cell),
  sendFinish(cell, destination) { cell.send(destination, "finish"); },
  list: (cell) => cell.state.get("messages") ?? [],
  peek: (cell) => readMessage(cell),
};
function recordMessage(cell) {
  cell.state.put("messages", [...(cell.state.get("messages") ?? []), readMessage(cell)]);
  cell.emit("ran");
  return readMessage(cell);
}"#;

async fn start_swarm() -> Swarm {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script(
        "tracked",
        &format!("{METHODS} const readMessage = (cell) => cell.message;"),
    );
    swarm.deploy_script("plain", &format!("{METHODS} const readMessage = () => null;"));
    swarm
}

fn wait_for_messages(swarm: &Swarm, cell: &str, count: usize) -> Vec<Value> {
    let mut messages = Vec::new();
    wait_until(|| {
        let response = swarm.build_call(0, &format!("{cell}/list"), "null").send();
        messages = serde_json::from_str(&response.body).unwrap_or_default();
        messages.len() >= count
    });
    messages
}

fn get_event_cause(swarm: &Swarm, cell: &str) -> Value {
    let description = swarm.build_request(0, &format!("GET /v1/cells/{cell}")).send().expect_json();
    description["current_values"][0]["cause_id"].clone()
}

#[tokio::test]
async fn cause_passes_through_sends_timers_and_a_full_restart() {
    let mut swarm = start_swarm().await;
    let (_, token) = swarm.create_token("--scope call");
    let mut stream = swarm.build_request(1, "GET /v1/events?type=plain").open_stream();
    let send_reading = |swarm: &Swarm| {
        let request =
            swarm.build_call(2, "tracked/bed/forward", r#"["plain/zone", "tracked/pump"]"#);
        let request = request.with_header("Cell-Sender: probe").with_header("Cell-Sequence: 1");
        request.with_token(&token).send()
    };
    let response = send_reading(&swarm);
    let call = response.expect_json();
    assert_eq!(response.get_header("Cell-Cause-Id"), call["causeId"].as_str());
    assert_eq!(
        [&call["kind"], &call["caller"], &call["source"]],
        [&json!("call"), &json!("test"), &json!(null)]
    );
    let [_, data, _] = stream.read_event().unwrap();
    assert_eq!(serde_json::from_str::<Value>(&data).unwrap()["cause_id"], call["causeId"]);

    swarm.cluster.nodes.iter_mut().for_each(|node| node.kill_process());
    swarm.cluster.nodes.iter_mut().for_each(|node| node.start_process().unwrap());
    let inherit = |kind: &str, source: Option<&str>| {
        let mut message = call.clone();
        (message["kind"], message["source"]) = (json!(kind), json!(source));
        message
    };
    let expected = [inherit("send", Some("plain/zone")), inherit("timer", None)];
    assert_eq!(wait_for_messages(&swarm, "tracked/pump", 2), expected);
    let expected = [call.clone(), inherit("callback", None)];
    assert_eq!(wait_for_messages(&swarm, "tracked/bed", 2), expected);
    assert_eq!(get_event_cause(&swarm, "tracked/pump"), call["causeId"]);
    wait_until(|| send_reading(&swarm).get_header("Cell-Cause-Id") == call["causeId"].as_str());
}

#[tokio::test]
async fn chain_starts_at_the_first_tracked_message() {
    let swarm = start_swarm().await;
    let response = swarm.build_call(0, "plain/bed/forward", r#"["tracked/pump"]"#).send();
    assert_eq!((response.status, response.get_header("Cell-Cause-Id")), (200, None));
    let messages = wait_for_messages(&swarm, "tracked/pump", 2);
    assert_eq!(
        [&messages[0]["source"], &messages[0]["caller"]],
        [&json!("plain/bed"), &json!(null)]
    );
    assert_eq!(messages[0]["causeId"], messages[1]["causeId"]);
    assert_eq!(get_event_cause(&swarm, "plain/bed"), Value::Null);

    let read_absent_cell =
        || swarm.build_call(1, "tracked/absent/peek", "null").send().expect_json();
    assert!(read_absent_cell()["caller"].is_string());
    assert_ne!(read_absent_cell()["causeId"], read_absent_cell()["causeId"]);
}

#[tokio::test]
async fn private_method_refuses_calls_and_other_cells() {
    let swarm = start_swarm().await;
    let error =
        swarm.build_call(0, "plain/a/finish", "null").send().expect_error(404, "unknown_method");
    assert_contains(error["message"].as_str().unwrap(), "is private");
    for destination in [r#""plain/b""#, r#""plain/a""#] {
        swarm.build_call(0, "plain/a/sendFinish", destination).send().expect_json();
    }
    wait_for_messages(&swarm, "plain/a", 1);
    let get_errors = || swarm.run_command("cell inspect plain/a").unwrap()["errors"].to_string();
    wait_until(|| get_errors().contains("is private"));
    assert!(wait_for_messages(&swarm, "plain/b", 0).is_empty());
}
