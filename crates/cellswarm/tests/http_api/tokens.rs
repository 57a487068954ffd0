//! Token scopes and revocation.

use serde_json::json;

use crate::support::{ADD_ONE, GET_COUNT, Swarm, wait_until};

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
