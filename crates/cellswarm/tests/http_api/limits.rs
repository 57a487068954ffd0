//! The limits on request rate, connections and buffered bodies.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::Command;

use cellswarm_board::{BoardLimits, ControlGroup, read_resident_bytes};
use cellswarm_load::open_mqtt_stream;
use cellswarm_types::memory::{CONNECTION_BYTES, NODE_BYTES};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use socket2::{Domain, Socket, Type};

use crate::support::{ADD_ONE, GET_COUNT, Swarm, assert_contains, format_request_head, wait_until};

fn connect_to_node(swarm: &Swarm, node_index: usize) -> TcpStream {
    TcpStream::connect(swarm.cluster.nodes[node_index].url().trim_start_matches("http://")).unwrap()
}

/// The kernel sizes a send buffer by the segment size. With that of loopback, it holds megabytes.
fn connect_with_small_segments(swarm: &Swarm, node_index: usize) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_tcp_mss(536).unwrap();
    socket.connect(&swarm.cluster.nodes[node_index].http_address().into()).unwrap();
    socket.into()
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
    let connections = (0..8).map(|_| connect_to_node(&swarm, 0)).collect();
    assert_overloaded_until_closed(&swarm, connections, "4 connections");
}

#[tokio::test]
async fn limits_the_memory_of_unfinished_request_heads() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let swarm = Swarm::start(3).await;
    let node = &swarm.cluster.nodes[0];
    let read_memory = || read_resident_bytes(node.pid().unwrap()).unwrap().0 as usize;
    let initial_bytes = read_memory();
    let head = format!("GET /healthz HTTP/1.1\r\nCookie: {}", "x".repeat(16_000));
    let send_head = |_| {
        let mut connection = connect_to_node(&swarm, 0);
        _ = connection.write_all(head.as_bytes());
        connection
    };
    let connections = Vec::from_iter((0..2400).map(send_head));
    open_mqtt_stream(node.mqtt_address(), swarm.cluster.token(), "device").await.unwrap();
    let added_bytes = read_memory() - initial_bytes;
    assert!(added_bytes < CONNECTION_BYTES * 5 / 4, "{added_bytes} bytes");
    drop(connections);
    wait_until(|| swarm.build_call(0, "kv/a/add", ADD_ONE).send().status == 200);
}

#[tokio::test]
async fn refuses_bodies_above_the_memory_budget() {
    let swarm = Swarm::start(3).await;
    let start_upload = |_| {
        let mut connection = connect_to_node(&swarm, 0);
        let head = format_request_head(swarm.cluster.token(), "PUT /v1/types/a", 1 << 20);
        connection.write_all(head.as_bytes()).unwrap();
        connection
    };
    assert_overloaded_until_closed(&swarm, (0..12).map(start_upload).collect(), "request bodies");
}

#[tokio::test]
async fn slow_readers_deny_only_large_replies_to_their_own_token() {
    let swarm = Swarm::start(3).await;
    let (_, token) = swarm.create_token("--scope call --max-request-rate 0");
    let (_, other_token) = swarm.create_token("--scope read");
    let value = "x".repeat(250_000);
    swarm.write_file("entry.json", json!({"key": "count", "value": value}).to_string());
    let response = swarm.build_call(0, "kv/large/put", "@entry.json").send();
    response.expect_json();
    let host_name = response.get_header("Cell-Host").unwrap();
    let host = swarm.cluster.nodes.iter().position(|node| node.options.name == host_name).unwrap();
    let request =
        format_request_head(&token, "POST /v1/cells/kv/large/get", GET_COUNT.len()) + GET_COUNT;
    let start_slow_reader = |_| {
        let mut connection = connect_to_node(&swarm, host);
        // The kernel's socket buffers hold the first few megabytes.
        connection.write_all(request.repeat(100).as_bytes()).unwrap();
        connection
    };
    let slow_readers: Vec<_> = (0..40).map(start_slow_reader).collect();
    let read_value =
        |token| swarm.build_call(host, "kv/large/get", GET_COUNT).with_token(token).send();
    wait_until(|| {
        let response = read_value(&token);
        response.status == 503 && response.body.contains("unread responses")
    });
    let add_one = || swarm.build_call(host, "kv/small/add", ADD_ONE).with_token(&token).send();
    wait_until(|| add_one().status == 200);
    wait_until(|| {
        let body = read_value(&other_token).body;
        assert!(!body.contains("unread responses"));
        body.contains(&value)
    });
    drop(slow_readers);
    wait_until(|| read_value(&token).body.contains(&value));
}

#[tokio::test]
async fn charges_the_unread_events_of_streams_to_their_token() {
    const SCRIPT: &str = "export default { fill(cell) {
        for (let index = 0; index < 60; index++) {
            cell.emit(`tick-${index % 2}`, 'x'.repeat(2000), { retain: false });
        }
    } };";
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("source", SCRIPT);
    // The kernel's socket buffers hold the start of a replay.
    for index in 0..70 {
        swarm.build_call(0, &format!("source/{index}/fill"), "{}").send().expect_json();
    }
    let [token, other_token] =
        [(); 2].map(|()| swarm.create_token("--scope read --max-request-rate 0").1);
    let start_replay = |token, path, start| {
        let mut connection = connect_with_small_segments(&swarm, 0);
        let head = format_request_head(token, &format!("GET /v1/{path}"), 0);
        let head = head.replacen("\r\n", &format!("\r\nLast-Event-ID: {start}\r\n"), 1);
        connection.write_all(head.as_bytes()).unwrap();
        connection
    };
    let is_refused = |token| {
        let mut lines =
            BufReader::new(start_replay(token, "cells/source/0/events", "0-0-0")).lines();
        let status_line = lines.next().unwrap().unwrap();
        assert!(status_line.contains("200") || status_line.contains("429"), "{status_line}");
        status_line.contains("429")
    };
    let mut slow_readers = Vec::new();
    wait_until(|| {
        slow_readers.push(start_replay(&token, "events", "0"));
        is_refused(&token)
    });
    assert!(!is_refused(&other_token));
    drop(slow_readers);
    wait_until(|| !is_refused(&token));
}

/// The cache stands for the buffers, whose ceilings also add up to more than the limit.
#[tokio::test]
async fn node_releases_memory_before_its_cgroup_kills_it() {
    const SCRIPT: &str = "export default {
        fill(cell) { cell.state.put('text', 'x'.repeat(250_000)); },
        measure(cell) { return cell.state.get('text').length; },
    };";
    let limits = BoardLimits { memory_bytes: NODE_BYTES as u64, core_count: 2.0 };
    let group = ControlGroup::create(0, limits).unwrap();
    let mut prefix = Command::new("env");
    group.wrap_command(&mut prefix);
    let swarm = Swarm::start_with_options(3, |options| {
        options.nodes[1..]
            .iter_mut()
            .for_each(|node| node.extra_arguments.push("--weight=1".into()));
        options.nodes[0].command_prefix =
            prefix.get_args().map(|argument| argument.display().to_string()).collect();
        options.nodes[0].extra_arguments.push("--cache-mib=64".into());
    })
    .await;
    swarm.deploy_script("bed", SCRIPT);
    for index in 0..300 {
        wait_until(|| {
            assert_eq!(group.count_oom_kills().unwrap(), 0, "at cell {index}");
            swarm.build_call(0, &format!("bed/{index}/fill"), "{}").send().status == 200
        });
    }
    wait_until(|| swarm.build_call(0, "bed/0/measure", "{}").send().body.trim() == "250000");
}
