//! The limits on request rate, connections and buffered bodies.

use std::io::Write;
use std::net::TcpStream;

use crate::support::{ADD_ONE, Swarm, assert_contains, wait_until};

fn connect_to_first_node(swarm: &Swarm) -> TcpStream {
    TcpStream::connect(swarm.cluster.nodes[0].url().trim_start_matches("http://")).unwrap()
}

#[track_caller]
fn assert_overloaded_until_closed(swarm: &Swarm, connections: Vec<TcpStream>, cause: &str) {
    let send_call = || swarm.build_call(0, "kv/a/add", ADD_ONE).send();
    wait_until(|| send_call().status == 429);
    assert_contains(&send_call().expect_error(429, "overloaded").to_string(), cause);
    drop(connections);
    wait_until(|| send_call().status == 200);
}

#[tokio::test]
async fn limits_the_request_rate_of_one_token() {
    let swarm = Swarm::start(3).await;
    let (_, token) = swarm.create_token("--scope read --max-request-rate 1");
    let build_request = || swarm.build_request(0, "GET /v1/members");
    build_request().with_token(&token).send().expect_json();
    wait_until(|| build_request().with_token(&token).send().get_header("Retry-After") == Some("1"));
    build_request().send().expect_json();
}

#[tokio::test]
async fn refuses_connections_above_the_limit() {
    let mut swarm = Swarm::start(3).await;
    swarm.cluster.nodes[0].options.extra_arguments.push("--max-connections=4".into());
    swarm.restart_node(0, "/readyz");
    let connections = (0..8).map(|_| connect_to_first_node(&swarm)).collect();
    assert_overloaded_until_closed(&swarm, connections, "4 connections");
}

#[tokio::test]
async fn refuses_bodies_above_the_memory_budget() {
    let swarm = Swarm::start(3).await;
    let start_upload = |_| {
        let mut connection = connect_to_first_node(&swarm);
        let authorization = format!("Authorization: Bearer {}", swarm.cluster.token());
        let lines = [
            "PUT /v1/types/a HTTP/1.1",
            "Host: a",
            &authorization,
            "Content-Length: 1048576",
            "\r\n",
        ];
        connection.write_all(lines.join("\r\n").as_bytes()).unwrap();
        connection
    };
    assert_overloaded_until_closed(&swarm, (0..12).map(start_upload).collect(), "request bodies");
}
