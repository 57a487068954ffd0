//! Sends between cells.

use cellswarm_launcher::Signal;
use serde_json::{Value, json};

use crate::support::{Swarm, assert_contains, wait_until};

/// `send` commits `count` sends, and `sendLater` does so in a timer. The other methods keep a log.
const AGENT_SOURCE: &str = r#"
function record(cell, entry) { cell.state.put("log", [...(cell.state.get("log") ?? []), entry]); return "recorded"; }
export default {
  record,
  ignore() {},
  fail() { throw new Error("refused"); },
  getLog(cell) { return cell.state.get("log") ?? []; },
  send(cell, sends) {
    for (const { to, method, payload = 0, options, count = 1 } of sends) {
      for (let index = 0; index < count; index++) cell.send(to, method, payload, options);
    }
  },
  sendLater(cell, payload) { cell.setTimer("send", { delayMs: 100, payload }); },
};"#;

fn call_agent(swarm: &Swarm, node_index: usize, address: &str, payload: Value) -> Value {
    swarm
        .build_call(node_index, &format!("agent/{address}"), &payload.to_string())
        .send()
        .expect_json()
}

/// Creates the agent `name`, and returns the indexes of its replicas, the host first.
fn create_agent(swarm: &Swarm, name: &str) -> Vec<usize> {
    call_agent(swarm, 0, &format!("{name}/ignore"), json!(0));
    let cell = swarm.run_command(&format!("cell inspect agent/{name}")).unwrap();
    let mut names: Vec<_> =
        cell["replicas"].as_array().unwrap().iter().map(|replica| &replica["name"]).collect();
    names.sort_by_key(|&name| *name != cell["host"]);
    let find_node =
        |name: &Value| swarm.cluster.nodes.iter().position(|node| *name == node.options.name);
    names.into_iter().filter_map(find_node).collect()
}

#[tokio::test]
async fn runs_one_callback_for_each_outcome() {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("agent", AGENT_SOURCE);
    let options = json!({"onReply": "record", "onError": "record"});
    let sends = ["record", "fail", "missing"]
        .map(|method| json!({"to": "agent/b", "method": method, "payload": {"id": 7}, "options": options}));
    call_agent(&swarm, 0, "a/send", json!(sends));
    let get_log = || call_agent(&swarm, 1, "a/getLog", json!(0));
    wait_until(|| get_log()[2].is_object());
    let log = get_log();
    let expected_reply = json!({"destination": "agent/b", "method": "record", "payload": {"id": 7}, "reply": "recorded"});
    assert_eq!(log[0], expected_reply);
    assert_eq!([&log[1]["error"], &log[2]["error"]], ["handler_error", "unknown_method"]);
    assert_eq!(log.as_array().unwrap().len(), 3);
}

#[tokio::test]
async fn destination_without_a_majority_delays_no_timer_and_no_other_send() {
    let mut swarm = Swarm::start(5).await;
    swarm.deploy_script("agent", AGENT_SOURCE);
    let live_nodes = create_agent(&swarm, "doser");
    let stopped_nodes: Vec<_> = (0..5).filter(|node| !live_nodes.contains(node)).collect();
    let history = (0..).map(|index| format!("history-{index}")).find(|name| {
        let replicas = create_agent(&swarm, name);
        stopped_nodes.iter().all(|node| replicas.contains(node))
    });
    let (history, ingress) = (history.unwrap(), live_nodes[0]);
    stopped_nodes.iter().for_each(|&node| swarm.cluster.nodes[node].kill_process());

    let destination = format!("agent/{history}");
    let options = json!({"expiresInMs": 50, "onError": "record"});
    call_agent(
        &swarm,
        ingress,
        "doser/send",
        json!([{"to": destination, "method": "record", "options": options}]),
    );
    let readings = json!({"to": destination, "method": "ignore", "count": 250});
    (0..4).for_each(|_| _ = call_agent(&swarm, ingress, "doser/send", json!([readings])));
    let call = swarm.build_call(ingress, "agent/doser/send", &json!([readings]).to_string());
    assert_contains(
        call.send().expect_error(422, "outbox_full")["message"].as_str().unwrap(),
        &destination,
    );
    let stop = json!({"to": "agent/doser", "method": "record", "payload": "off"});
    call_agent(&swarm, ingress, "doser/sendLater", json!([readings, stop]));
    wait_until(|| call_agent(&swarm, ingress, "doser/getLog", json!(0)) == json!(["off"]));

    stopped_nodes.iter().for_each(|&node| swarm.restart_node(node, "/healthz"));
    wait_until(|| {
        swarm.run_command("cell inspect agent/doser").unwrap_or_default()["outbox_count"] == 0
    });
    wait_until(|| call_agent(&swarm, ingress, "doser/getLog", json!(0))[1]["error"] == "expired");
    assert_eq!(call_agent(&swarm, ingress, &format!("{history}/getLog"), json!(0)), json!([]));
}

#[tokio::test]
async fn host_that_missed_a_deployment_runs_a_send_with_the_new_code() {
    let swarm = Swarm::start(5).await;
    swarm.deploy_script("agent", AGENT_SOURCE);
    let source_host = create_agent(&swarm, "source")[0];
    let (name, host) = (0..)
        .map(|index| (format!("b-{index}"), create_agent(&swarm, &format!("b-{index}"))[0]))
        .find(|(_, host)| ![0, source_host].contains(host))
        .unwrap();
    let mut source = AGENT_SOURCE.to_owned();
    for round in 0..3 {
        source = source.replace("ignore() {},", &format!("ignore() {{}}, record{round}: record,"));
        swarm.cluster.nodes[host].send_signal(Signal::STOP).unwrap();
        swarm.deploy_script("agent", &source);
        let send = json!({"to": format!("agent/{name}"), "method": format!("record{round}"), "payload": round});
        call_agent(&swarm, source_host, "source/send", json!([send]));
        swarm.cluster.nodes[host].send_signal(Signal::CONT).unwrap();
        wait_until(|| swarm.run_command("cell inspect agent/source").unwrap()["outbox_count"] == 0);
        assert_eq!(call_agent(&swarm, 0, &format!("{name}/getLog"), json!(0))[round], round);
    }
}
