//! The spelling of power and rack labels.

use serde_json::json;

use crate::support::{Swarm, wait_until};

#[tokio::test]
async fn labels_that_differ_in_case_name_one_domain() {
    let mut swarm = Swarm::start(3).await;
    let get_tolerated_count = |swarm: &Swarm| {
        swarm.run_command("status").unwrap()["tolerated_failures"]["power_domains"].take()
    };
    assert_eq!(get_tolerated_count(&swarm), 1);
    swarm.cluster.nodes[1].options.power = "Strip-1".into();
    swarm.restart_node(1, "/readyz");
    wait_until(|| get_tolerated_count(&swarm) == 0);

    let scenario = json!({"power_domains": ["STRIP-1"]}).to_string();
    let request = swarm.build_request(0, "POST /v1/status/prediction").with_body(&scenario);
    assert_ne!(request.send().expect_json()["unavailable"], 0);
}
