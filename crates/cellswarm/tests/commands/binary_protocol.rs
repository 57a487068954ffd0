//! The binary protocol between the Rust client and real nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use cellswarm_api::frame::{
    MAX_IN_FLIGHT_REQUESTS, RequestCodec, RequestFrame, ResponseCodec, UPGRADE_PROTOCOL,
};
use cellswarm_client::{Client, ClientConfig, ErrorCode};
use cellswarm_launcher::{LocalCluster, Signal};
use cellswarm_types::CellResult;
use futures_util::future::join_all;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::project::{ADD_PAYLOAD, Project};

async fn increment_counter(client: &Client) -> u64 {
    let reply = client.call(&"kv/a".parse().unwrap(), "add", ADD_PAYLOAD).await.unwrap();
    reply.parse_json::<Value>().unwrap()["value"].as_u64().unwrap()
}

/// Sends `input` on a new connection, and returns the responses until the node closes it.
async fn exchange_bytes(cluster: &LocalCluster, input: &[u8]) -> Vec<(u32, CellResult)> {
    let mut stream =
        TcpStream::connect(cluster.nodes[0].url().trim_start_matches("http://")).await.unwrap();
    let head = format!(
        "GET /v1/pipeline HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: {UPGRADE_PROTOCOL}\r\n\
         Authorization: Bearer {}\r\n\r\n",
        cluster.token()
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    let mut output = Vec::new();
    while !output.ends_with(b"\r\n\r\n") {
        output.push(stream.read_u8().await.unwrap());
    }
    assert!(output.starts_with(b"HTTP/1.1 101"));
    output.clear();
    let (mut reader, mut writer) = stream.into_split();
    let send_and_close = async move { writer.write_all(input).await };
    tokio::try_join!(send_and_close, reader.read_to_end(&mut output)).unwrap();
    let (mut codec, mut remainder) = (ResponseCodec::default(), &output[..]);
    std::iter::from_fn(|| codec.decode_frame(&mut remainder).unwrap()).collect()
}

#[tokio::test]
async fn pipelined_calls_take_effect_once_while_the_only_configured_node_is_paused() {
    let project = Project::new();
    let cluster = project.start_cluster().await;
    let host =
        project.run_json_command(&format!("call kv/a add {ADD_PAYLOAD}")).await["host"].take();
    let host = cluster.nodes.iter().find(|node| node.options.name == host).unwrap();
    let client = Client::new(ClientConfig::new([host.url()], cluster.token())).unwrap();
    client.list_members().await.unwrap();
    assert_eq!(increment_counter(&client).await, 2);

    host.send_signal(Signal::STOP).unwrap();
    let values = join_all((0..200).map(|_| increment_counter(&client))).await;
    assert_eq!(BTreeSet::from_iter(values), (3..203).collect());
    host.send_signal(Signal::CONT).unwrap();
    // The resumed node now processes the first attempts, which are still in its socket buffer.
    project.run_command(&format!("cell inspect kv/a --url {}", host.url())).await;
    assert_eq!(increment_counter(&client).await, 203);
}

#[tokio::test]
async fn carries_large_payloads_and_enforces_scopes() {
    let project = Project::new();
    let cluster = project.start_cluster().await;
    let client =
        Client::new(cluster.build_client_config()).unwrap().with_timeout(Duration::from_secs(60));
    let (cell, entry) =
        ("kv/large".parse().unwrap(), json!({"key": "a", "value": "x".repeat(100_000)}));
    for reply in join_all((0..50).map(|_| client.call_json::<Value>(&cell, "put", &entry))).await {
        match reply {
            Ok(reply) => assert_eq!(reply["value"], entry["value"]),
            Err(error) => assert_eq!(error.get_code(), ErrorCode::AlreadyApplied, "{error}"),
        }
    }

    let read_token =
        project.run_json_command("token create reader --scope read").await["token"].take();
    let arguments = "token create narrow --scope call --cell kv/other";
    let narrow_token = project.run_json_command(arguments).await["token"].take();
    for (token, expected_code) in [
        (narrow_token.as_str().unwrap(), ErrorCode::Forbidden),
        (read_token.as_str().unwrap(), ErrorCode::Forbidden),
        ("wrong", ErrorCode::Unauthorized),
    ] {
        let client = Client::new(ClientConfig::new([cluster.nodes[0].url()], token)).unwrap();
        assert_eq!(
            client.call(&cell, "add", ADD_PAYLOAD).await.unwrap_err().get_code(),
            expected_code
        );
    }
}

#[tokio::test]
async fn refuses_system_cells_and_closes_on_a_malformed_frame() {
    let project = Project::new();
    let cluster = project.start_cluster().await;
    let (mut codec, mut input) = (RequestCodec::default(), Vec::new());
    let tags = 0..3 * MAX_IN_FLIGHT_REQUESTS as u32;
    for tag in tags.clone() {
        let frame = RequestFrame {
            tag,
            cell: "$directory/0",
            method: "",
            timeout_ms: 1000,
            message_id: None,
            payload: &[],
        };
        codec.encode_frame(&frame, &mut input);
    }
    let responses = exchange_bytes(&cluster, &input).await.into_iter();
    let errors = responses.map(|(tag, result)| (tag, result.unwrap_err().code));
    assert!(errors.eq(tags.map(|tag| (tag, ErrorCode::InvalidRequest))));

    assert_eq!(exchange_bytes(&cluster, &[0xff; 16]).await, []);
    let client = Client::new(ClientConfig::new([cluster.nodes[0].url()], cluster.token())).unwrap();
    assert_eq!(increment_counter(&client).await, 1);
}
