//! `cell.deferReply` and `cell.reply`.

use std::sync::atomic::{AtomicUsize, Ordering};

use cellswarm_launcher::Signal;
use serde_json::{Value, json};

use crate::support::{GET_COUNT, Swarm, assert_contains, wait_until};

const DOSER: &str = r#"export const privateMethods = ["reserved", "refused"], readOnly = ["peek", "list"];
export default {
  reserve(cell, amount) {
    const id = cell.deferReply();
    cell.send("kv/tank", "add", { key: "count", amount, id }, { onReply: "reserved", onError: "refused" });
  },
  reserved(cell, { payload, reply }) { cell.reply(payload.id, reply.value); },
  refused(cell, { payload, error }) { cell.reply(payload.id, { error }); },
  ask(cell, options) { cell.state.put(cell.deferReply(options), true); },
  answer(cell, [id, value]) { cell.reply(id, value); },
  answerAtOnce(cell, length) { cell.reply(cell.deferReply(), "x".repeat(length)); return "ignored"; },
  askItself(cell) { cell.send(cell.name, "ask", {}); },
  peek: (cell) => cell.deferReply(),
  list: (cell) => cell.state.listKeys(),
};"#;

#[tokio::test]
async fn each_call_gets_the_answer_of_another_cell_once_while_nodes_stop() {
    const CALLER_COUNT: usize = 4;
    const CALL_COUNT: usize = 30;
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("doser", DOSER);
    let finished_count = AtomicUsize::new(0);
    let reserve_once = |caller: usize, sequence: usize| {
        let (mut total, mut attempt_count) = (None, 0);
        wait_until(|| {
            attempt_count += 1;
            let request = swarm.build_call((sequence + attempt_count) % 3, "doser/a/reserve", "1");
            let request = request.with_header(&format!("Cell-Sender: caller-{caller}"));
            let request = request.with_header(&format!("Cell-Sequence: {sequence}"));
            let response = request.with_header("Cell-Timeout-Ms: 700").send();
            total = (![0, 429, 503].contains(&response.status)).then(|| response.expect_json());
            total.is_some()
        });
        finished_count.fetch_add(1, Ordering::Relaxed);
        total.and_then(|total| total.as_u64()).unwrap() as usize
    };
    let mut totals = std::thread::scope(|scope| {
        let callers = Vec::from_iter((0..CALLER_COUNT).map(|caller| {
            scope.spawn(move || {
                Vec::from_iter((0..CALL_COUNT).map(|sequence| reserve_once(caller, sequence)))
            })
        }));
        for (index, node) in swarm.cluster.nodes.iter().enumerate() {
            wait_until(|| finished_count.load(Ordering::Relaxed) >= 10 + 25 * index);
            node.send_signal(Signal::STOP).unwrap();
            std::thread::sleep(std::time::Duration::from_secs(2));
            node.send_signal(Signal::CONT).unwrap();
        }
        Vec::from_iter(callers.into_iter().flat_map(|caller| caller.join().unwrap()))
    });
    totals.sort_unstable();
    assert_eq!(totals, Vec::from_iter(1..=CALLER_COUNT * CALL_COUNT));
    let total = swarm.build_call(0, "kv/tank/get", GET_COUNT).send().expect_json();
    assert_eq!(total["value"], CALLER_COUNT * CALL_COUNT);
    let reply = swarm.run_command(r#"call doser/a reserve "text""#).unwrap();
    assert_contains(&reply.to_string(), "handler_error");
}

#[tokio::test]
async fn retry_waits_for_the_reply_after_its_host_is_killed() {
    let mut swarm = Swarm::start(3).await;
    swarm.deploy_script("doser", DOSER);
    let send_question = |swarm: &Swarm, node_index, timeout_ms: u64| {
        let request =
            swarm.build_call(node_index, "doser/a/ask", "{}").with_header("Cell-Sender: operator");
        request
            .with_header("Cell-Sequence: 1")
            .with_header(&format!("Cell-Timeout-Ms: {timeout_ms}"))
            .send()
    };
    wait_until(|| send_question(&swarm, 0, 500).body.contains("the call took effect"));
    send_question(&swarm, 1, 200).expect_error(503, "unavailable");
    let host = swarm.run_command("cell inspect doser/a").unwrap()["host"].clone();
    let index = swarm.cluster.nodes.iter().position(|node| node.options.name == host).unwrap();
    swarm.cluster.nodes[index].kill_process();

    let call_method = |method: &str, payload: Value| {
        let request =
            swarm.build_call((index + 1) % 3, &format!("doser/a/{method}"), &payload.to_string());
        request.with_header("Cell-Timeout-Ms: 30000").send().expect_json()
    };
    let response = std::thread::scope(|scope| {
        let retry = scope.spawn(|| send_question(&swarm, (index + 2) % 3, 30_000));
        call_method("answer", json!([call_method("list", json!(null))[0], "yes"]));
        retry.join().unwrap()
    });
    assert_eq!(
        (response.expect_json(), response.get_header("Cell-Duplicate")),
        (json!("yes"), Some("true"))
    );
    assert_eq!(call_method("list", json!(null)).as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn reports_expiry_and_misuse() {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("doser", DOSER);
    let call_method =
        |method, payload| swarm.build_call(0, &format!("doser/a/{method}"), payload).send();
    let error = call_method("ask", r#"{"expiresInMs": 100}"#).expect_error(409, "reply_expired");
    assert_contains(error["message"].as_str().unwrap(), "took effect");
    assert_eq!(call_method("answerAtOnce", "2").expect_json(), "xx");
    for (method, payload, text) in [
        ("answerAtOnce", "9000", "above the limit of 8192"),
        ("ask", r#"{"expiresInMs": 86400001}"#, "must be 1 to 86400000"),
        ("ask", r#"{"expires": 1}"#, "has no option"),
        ("answer", r#"["abc", 1]"#, "16 hexadecimal digits"),
        ("answer", "[]", "must be the result of deferReply"),
        ("peek", "null", "read-only"),
    ] {
        let error = call_method(method, payload).expect_error(422, "handler_error");
        assert_contains(error["message"].as_str().unwrap(), text);
    }
    call_method("askItself", "null").expect_json();
    let get_errors = || swarm.run_command("cell inspect doser/a").unwrap()["errors"].to_string();
    wait_until(|| get_errors().contains("only a call can"));
    assert_eq!(call_method("list", "null").expect_json().as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn pending_call_of_a_backup_does_not_run_again() {
    let (source, destination) = (Swarm::start(3).await, Swarm::start(3).await);
    source.deploy_script("doser", DOSER);
    let send_question = |swarm: &Swarm| {
        let request = swarm.build_call(0, "doser/a/ask", "{}").with_header("Cell-Sender: operator");
        request.with_header("Cell-Sequence: 1").with_header("Cell-Timeout-Ms: 500").send()
    };
    wait_until(|| send_question(&source).body.contains("the call took effect"));
    source.run_command("backup site.backup").unwrap();
    let path = source.directory.path().join("site.backup");
    destination.run_command(&format!("restore {}", path.display())).unwrap();
    wait_until(|| send_question(&destination).body.contains("reply_expired"));
    assert_eq!(destination.run_command("cell inspect doser/a").unwrap()["key_count"], 1);
}
