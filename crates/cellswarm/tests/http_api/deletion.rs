//! The deletion of cells and the removal of types.

use serde_json::json;

use crate::support::{Swarm, assert_contains};

const TRAY_SOURCE: &str = r#"export default {
  add(cell) { const count = (cell.state.get("count") ?? 0) + 1; cell.state.put("count", count); return count; },
  forward(cell) { cell.send("tray/a", "add", {}); },
};"#;

#[tokio::test]
async fn removes_only_an_unused_type_and_continues_its_deployment_numbers() {
    let swarm = Swarm::start(3).await;
    let remove_type = || swarm.run_command("deployment remove --type tray");
    assert_contains(&remove_type().unwrap_err(), "is not deployed");
    swarm.deploy_script("tray", TRAY_SOURCE);
    swarm.run_command("route add scale --topic scale --cell tray/a --method add").unwrap();
    assert_contains(&remove_type().unwrap_err(), "route \"scale\"");
    swarm.run_command("route remove scale").unwrap();
    for _ in 0..2 {
        assert_eq!(remove_type(), Ok(json!({"type": "tray", "last_deployment": 1})));
    }
    swarm.build_call(1, "tray/a/add", "{}").send().expect_error(404, "unknown_type");
    assert_eq!(swarm.deploy_script("tray", TRAY_SOURCE)["deployment"], 2);
    assert_eq!(swarm.build_call(1, "tray/a/add", "{}").send().expect_json(), 1);
    swarm.build_request(2, "DELETE /v1/types/tray").send().expect_error(409, "conflict");
}
