//! Calls, message IDs, errors, inspection and listing.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::support::{ADD_ONE, GET_COUNT, Swarm, assert_contains, wait_until};

#[tokio::test]
async fn applies_a_message_once_through_any_node() {
    let swarm = Swarm::start(3).await;
    let read = swarm.build_call(0, "kv/b%C3%A9d%201/get", GET_COUNT).send();
    assert_eq!(read.expect_json(), json!({"value": null}));
    swarm
        .build_request(1, "GET /v1/cells/kv/b%C3%A9d%201")
        .send()
        .expect_error(404, "unknown_cell");

    let send_message = |node_index, payload| {
        let call = swarm.build_call(node_index, "kv/b%C3%A9d%201/add", payload);
        call.with_header("Cell-Sender: sensor").with_header("Cell-Sequence: 7").send()
    };
    let (first, retry) = (send_message(0, ADD_ONE), send_message(1, ADD_ONE));
    assert_eq!(
        [first.expect_json(), retry.expect_json()],
        [json!({"value": 1}), json!({"value": 1})]
    );
    assert_eq!(first.get_header("Cell-Duplicate"), None);
    assert_eq!(retry.get_header("Cell-Duplicate"), Some("true"));
    assert_eq!(
        first.get_header("Cell-Version").unwrap(),
        retry.get_header("Cell-Version").unwrap()
    );
    assert_contains(first.get_header("Cell-Host").unwrap(), "node-");
    assert_eq!(send_message(2, "{}").expect_error(409, "sequence_reused")["highest_sequence"], 7);

    let cell = swarm.build_request(2, "GET /v1/cells/kv/b%C3%A9d%201").send().expect_json();
    assert_eq!(cell["cell"], "kv/béd 1");
    assert_eq!(cell["replicas"].as_array().unwrap().len(), 3);
}

#[tokio::test]
async fn answers_each_invalid_request_with_a_json_error() {
    let swarm = Swarm::start(3).await;
    for (request_line, status, code) in [
        ("GET /v2", 404, "not_found"),
        ("PATCH /v1/members", 405, "method_not_allowed"),
        ("POST /v1/cells/absent/a/add", 404, "unknown_type"),
        ("POST /v1/cells/kv/a/absent", 404, "unknown_method"),
        ("POST /v1/cells/kv/a/events", 404, "unknown_method"),
        ("POST /v1/cells/kv/a/add", 422, "handler_error"),
        ("POST /v1/cells/kv/a%2Fb/add", 400, "invalid_request"),
        ("POST /v1/cells/kv/%FF/add", 400, "invalid_request"),
        ("GET /v1/cells/$catalog/main/state", 400, "invalid_request"),
        ("GET /v1/cells?limit=0", 400, "invalid_request"),
        ("GET /v1/cells?after=x", 400, "invalid_request"),
        ("PUT /v1/types/empty", 400, "invalid_request"),
        ("POST /v1/tokens", 400, "invalid_request"),
        ("POST /v1/init", 401, "unauthorized"),
    ] {
        swarm.build_request(0, request_line).send().expect_error(status, code);
    }
    let build_call = |payload| swarm.build_call(0, "kv/a/add", payload);
    for header in ["Cell-Sender: a", "Cell-Sequence: 1", "Cell-Since: 1", "Cell-Timeout-Ms: -1"] {
        build_call(ADD_ONE).with_header(header).send().expect_error(400, "invalid_request");
    }
    for token in ["", "wrong"] {
        build_call(ADD_ONE).with_token(token).send().expect_error(401, "unauthorized");
    }
    swarm.write_file("large", vec![b' '; 20 << 20]);
    build_call("@large").send().expect_error(413, "too_large");
    build_call("@large")
        .with_header("Transfer-Encoding: chunked")
        .send()
        .expect_error(413, "too_large");
    let chunked_call = build_call(ADD_ONE).with_header("Transfer-Encoding: chunked");
    assert_eq!(chunked_call.send().expect_json()["value"], 1);
}

fn collect_pages(swarm: &Swarm, path_and_query: &str, field: &str) -> Vec<Value> {
    let (mut items, mut cursor) = (Vec::new(), String::new());
    loop {
        let page =
            swarm.build_request(1, &format!("GET {path_and_query}{cursor}")).send().expect_json();
        items.extend_from_slice(page[field].as_array().unwrap());
        let Some(next) = page["next"].as_str() else { return items };
        cursor = format!("&after={next}");
    }
}

#[tokio::test]
async fn pages_through_cells_and_state() {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("large", "export default { fill(cell) { for (const key of 'abcde') cell.state.put(key, 'x'.repeat(40000)); } };");
    swarm.build_call(0, "large/a/fill", "{}").send().expect_json();
    for index in 0..20 {
        swarm.build_call(0, &format!("kv/{index}/add"), ADD_ONE).send().expect_json();
    }
    let listed = collect_pages(&swarm, "/v1/cells?type=kv&limit=3", "cells");
    let names: BTreeSet<_> = listed.iter().map(|name| name.as_str().unwrap().to_owned()).collect();
    assert_eq!((listed.len(), names), (20, (0..20).map(|index| format!("kv/{index}")).collect()));
    assert_eq!(collect_pages(&swarm, "/v1/cells?limit=100", "cells").len(), 21);

    let entries = collect_pages(&swarm, "/v1/cells/large/a/state?prefix=", "entries");
    assert_eq!(
        entries.iter().map(|entry| entry["key"].as_str().unwrap()).collect::<String>(),
        "abcde"
    );
}

#[tokio::test]
async fn describes_itself_without_a_token() {
    let swarm = Swarm::start(3).await;
    swarm.run_command("sink add pager --url http://127.0.0.1:1").unwrap();
    let response = swarm.build_request(0, "GET /openapi.json").with_token("").send();
    let description = response.expect_json();
    let parameters =
        description["paths"]["/v1/cells/{type}/{name}/{method}"]["post"]["parameters"].to_string();
    assert_contains(&parameters, "\"cell-sender\"");
    assert_contains(&parameters, "\"method\"");
    for remainder in response.body.split("\"$ref\":\"#").skip(1) {
        let pointer = remainder.split('"').next().unwrap();
        assert!(description.pointer(pointer).is_some(), "{pointer} is undefined");
    }

    let metrics = swarm.build_request(0, "GET /metrics").with_token("").send().body;
    assert_contains(&metrics, "\ncellswarm_members 3\n");
    let alert_rules = include_str!("../../../../docs/alerts.yml");
    let words =
        alert_rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    for metric_name in words.filter(|word| word.starts_with("cellswarm_")) {
        assert_contains(&metrics, &format!("\n{metric_name}"));
    }
}

#[tokio::test]
async fn drains_a_member_through_another_node() {
    let swarm = Swarm::start(3).await;
    let request = swarm.build_request(0, "PUT /v1/members/node-3/mode");
    request.with_body(r#"{"mode":"draining"}"#).send().expect_json();
    let list_members = || swarm.build_request(1, "GET /v1/members").send().expect_json();
    wait_until(|| list_members()["members"][2]["status"] == "draining");
}
