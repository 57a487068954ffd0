//! Token scopes and revocation.

use serde_json::{Value, json};

use crate::support::{ADD_ONE, GET_COUNT, Swarm, assert_contains, wait_until};

#[tokio::test]
async fn limits_each_token_to_its_scopes_and_types() {
    let swarm = Swarm::start(3).await;
    swarm.write_file("kv.wasm", cellswarm_examples::KV);
    swarm.build_call(0, "kv/a/add", ADD_ONE).send().expect_json();
    let requests = [
        ("POST /v1/cells/kv/a/get", GET_COUNT),
        ("GET /v1/cells/kv/a/state", ""),
        ("POST /v1/cells/kv/a/add", ADD_ONE),
        ("PUT /v1/types/kv", "@kv.wasm"),
        ("POST /v1/types/kv/rollback", r#"{"deployment":1}"#),
        ("DELETE /v1/cells/kv/a", ""),
        ("POST /v1/tokens", r#"{"name":"a","scopes":["read"]}"#),
        ("PUT /v1/members/node-1/mode", r#"{"mode":"active"}"#),
        ("PUT /v1/key", r#"{"key":"invalid"}"#),
    ];
    for (flags, expected, visible_cells) in [
        ("--scope read", [200, 200, 403, 403, 403, 403, 403, 403, 403], json!(["kv/a"])),
        ("--scope call --type kv", [200, 200, 200, 403, 403, 403, 403, 403, 403], json!(["kv/a"])),
        ("--scope deploy", [200, 200, 403, 200, 200, 403, 403, 403, 403], json!(["kv/a"])),
        ("--scope call,deploy --type pump", [403; 9], json!([])),
        ("--scope admin", [200, 200, 200, 200, 200, 200, 200, 200, 400], json!(["kv/a"])),
    ] {
        let (_, token) = swarm.create_token(flags);
        let send_request =
            |(line, body)| swarm.build_request(1, line).with_body(body).with_token(&token).send();
        assert_eq!(send_request(("GET /v1/cells", "")).expect_json()["cells"], visible_cells);
        assert_eq!(requests.map(|request| send_request(request).status), expected, "{flags}");
    }
}

#[tokio::test]
async fn revokes_a_token_on_live_and_returning_nodes() {
    let mut swarm = Swarm::start(3).await;
    let (id, token) = swarm.create_token("--scope read");
    let get_status = |swarm: &Swarm, index| {
        swarm.build_request(index, "GET /v1/members").with_token(&token).send().status
    };
    assert_eq!(get_status(&swarm, 2), 200);
    assert!(!swarm.run_command("token list").unwrap().to_string().contains(&token));

    swarm.cluster.nodes[2].kill_process();
    let revoked = swarm.run_command(&format!("token revoke {id}")).unwrap();
    assert_eq!(revoked["unconfirmed_members"], json!(["node-3"]));
    assert_eq!([get_status(&swarm, 0), get_status(&swarm, 1)], [401, 401]);
    swarm.restart_node(2, "/readyz");
    wait_until(|| get_status(&swarm, 2) == 401);
}

#[tokio::test]
async fn limits_a_token_to_its_cells_and_methods() {
    let swarm = Swarm::start(3).await;
    for cell in ["bed-1", "tank", "pump"] {
        swarm.build_call(0, &format!("kv/{cell}/add"), ADD_ONE).send().expect_json();
    }
    let (_, token) = swarm.create_token("--scope call --cell kv/bed-* --cell */tank --method add");
    for (line, body, expected_status) in [
        ("POST /v1/cells/kv/bed-1/add", ADD_ONE, 200),
        ("POST /v1/cells/kv/tank/add", ADD_ONE, 200),
        ("POST /v1/cells/kv/pump/add", ADD_ONE, 403),
        ("POST /v1/cells/kv/bed-1%20/add", ADD_ONE, 400),
        ("POST /v1/cells/kv/tank-2/add", ADD_ONE, 403),
        ("POST /v1/cells/kv/bed-1/delete", GET_COUNT, 403),
        ("POST /v1/cells/kv/bed-1/get", GET_COUNT, 403),
        ("GET /v1/cells/kv/bed-1/state", "", 200),
        ("GET /v1/cells/kv/pump/state", "", 403),
        ("GET /v1/cells/kv/pump/events", "", 403),
        ("GET /v1/cells/kv/pump/logs", "", 403),
        ("GET /v1/cells/kv/pump", "", 403),
    ] {
        let response = swarm.build_request(1, line).with_body(body).with_token(&token).send();
        assert_eq!(response.status, expected_status, "{line}: {response:?}");
    }
    let port = swarm.cluster.nodes[2].mqtt_address().port().to_string();
    for (address, is_refused) in [("tank/add", false), ("pump/add", true), ("tank/delete", true)] {
        let mut command = std::process::Command::new("mosquitto_pub");
        command.args([
            "-V",
            "5",
            "-q",
            "1",
            "-h",
            "127.0.0.1",
            "-p",
            &port,
            "-u",
            "a",
            "-P",
            &token,
        ]);
        let output = command.args(["-t", &format!("cells/kv/{address}"), "-m", ADD_ONE]).output();
        let warning = String::from_utf8(output.expect("mosquitto-clients is installed").stderr);
        assert_eq!(warning.unwrap().contains("Not authorized"), is_refused, "{address}");
    }
    for line in ["GET /v1/cells", "GET /v1/cells?type=kv"] {
        let list = swarm.build_request(1, line).with_token(&token).send().expect_json();
        let mut cells: Vec<String> = serde_json::from_value(list["cells"].clone()).unwrap();
        cells.sort();
        assert_eq!(cells, ["kv/bed-1", "kv/tank"]);
    }
    for (flags, expected_message) in [
        ("--scope admin --method add", "admin scope cannot be limited"),
        ("--scope deploy --cell kv/a", "deploy scope cannot be limited"),
        ("--scope call --cell kv", "TYPE/NAME"),
        ("--scope call --type pump --cell kv/a", "matches none of the token's types"),
    ] {
        let error = swarm.run_command(&format!("token create test {flags}")).unwrap_err();
        assert_contains(&error, expected_message);
    }
}

#[tokio::test]
async fn holds_20000_tokens_through_a_restart_and_an_import() {
    const TOKEN_COUNT: usize = 20_000;
    let mut swarm = Swarm::start(3).await;
    swarm.cluster.nodes[2].kill_process();
    let names: Vec<_> = (0..TOKEN_COUNT).map(|index| format!("room-12-sensor-{index}")).collect();
    let flags = "--scope call --cell kv/{name} --method add --timeout 60";
    let created = swarm.run_command(&format!("token create {} {flags}", names.join(" "))).unwrap();
    let get_field = |index: usize, field: &str| created["tokens"][index][field].as_str().unwrap();
    let get_status = |swarm: &Swarm, node_index, token_index, cell_index: usize| {
        let call = swarm.build_call(node_index, &format!("kv/{}/add", names[cell_index]), ADD_ONE);
        call.with_token(get_field(token_index, "token")).send().status
    };
    let count_tokens = |swarm: &Swarm| {
        swarm.run_command("token list").unwrap()["tokens"].as_array().unwrap().len()
    };
    assert_eq!(count_tokens(&swarm), TOKEN_COUNT + 1);
    swarm.restart_node(2, "/readyz");
    for index in (1..TOKEN_COUNT).step_by(1999) {
        assert_eq!([index, 0].map(|cell| get_status(&swarm, 2, index, cell)), [200, 403]);
    }
    swarm.run_command(&format!("token revoke {}", get_field(1, "id"))).unwrap();
    assert_eq!([0, 1, 2].map(|node_index| get_status(&swarm, node_index, 1, 1)), [401; 3]);

    let destination = Swarm::start(3).await;
    let mut next_page = json!(0);
    while next_page != Value::Null {
        let export = swarm.build_request(2, &format!("GET /v1/token-backup?page={next_page}"));
        let page = export.send().expect_json();
        destination.write_file("page.json", page.to_string());
        let import = destination.build_request(0, "POST /v1/token-backup").with_body("@page.json");
        import.send().expect_json();
        next_page = page["next_page"].clone();
    }
    assert_eq!(count_tokens(&destination), TOKEN_COUNT + 1);
    assert_eq!([1, 2].map(|index| get_status(&destination, 1, index, index)), [401, 200]);

    // A node that restarts alone authenticates from its own disk.
    swarm.cluster.nodes[1].kill_process();
    swarm.cluster.nodes[2].kill_process();
    swarm.restart_node(0, "/healthz");
    for index in (2..TOKEN_COUNT).step_by(1999) {
        let request = swarm.build_request(0, "GET /v1/members");
        request.with_token(get_field(index, "token")).send().expect_json();
    }
}
