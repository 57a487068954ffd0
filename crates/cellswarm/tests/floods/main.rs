//! Floods of every kind at once, against a node with a real memory limit.
//!
//! Cargo runs one test binary at a time, so these floods cannot delay the timed tests of `http_api`.

#[expect(dead_code, reason = "the HTTP tests use the other functions")]
#[path = "../http_api/support.rs"]
mod support;

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use cellswarm_board::{BoardLimits, ControlGroup, read_proc_numbers};
use cellswarm_client::Client;
use cellswarm_load::{build_publish, open_mqtt_stream};
use cellswarm_types::memory::NODE_BYTES;
use futures_util::{SinkExt, StreamExt};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::SockRef;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::support::{Swarm, wait_until};

const SCRIPT: &str = "export default {
    fill(cell, round) { cell.state.put('text', `${round} `.repeat(100_000).slice(0, 200_000)); },
    store(cell, text) { cell.state.put('text', text); },
    read(cell) { return 'x'.repeat(200_000); },
    exhaust(cell) { for (const list = []; ; ) list.push(new Uint8Array(100_000).fill(1)); },
    record(cell) {
        cell.state.put('count', (cell.state.get('count') ?? 0) + 1);
        cell.emit('reading', 'x'.repeat(1000), { retain: false });
    },
};";
const FLOOD_DURATION: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Each test holds this, so that no flood delays another test.
static TEST_LOCK: Mutex<()> = Mutex::const_new(());

#[derive(Clone, Copy, Debug)]
enum Flood {
    LargeValues,
    LargePayloads,
    LargeReplies,
    ExhaustedHeaps,
    Publishers,
    SlowSubscribers,
    UnfinishedRequests,
}

const CONNECTION_COUNTS: [(Flood, usize); 7] = [
    (Flood::LargeValues, 500),
    (Flood::LargePayloads, 200),
    (Flood::LargeReplies, 200),
    (Flood::ExhaustedHeaps, 20),
    (Flood::Publishers, 2000),
    (Flood::SlowSubscribers, 100),
    (Flood::UnfinishedRequests, 200),
];

static ANSWER_COUNT: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone)]
struct Target {
    http_address: SocketAddr,
    mqtt_address: SocketAddr,
    token: String,
}

impl Target {
    /// Returns only if the node refuses or closes the connection.
    async fn run_connection(&self, flood: Flood, index: usize) -> Result<()> {
        let (method, padding) = match flood {
            Flood::LargeValues => ("fill", 0),
            Flood::LargePayloads => ("store", 200_000),
            Flood::LargeReplies => ("read", 0),
            Flood::ExhaustedHeaps => ("exhaust", 0),
            Flood::Publishers => return self.send_publishes(index).await,
            Flood::SlowSubscribers => return self.send_head("GET /v1/events", 0).await,
            Flood::UnfinishedRequests => {
                return self.send_head("POST /v1/cells/bed/a/store", 20_000).await;
            }
        };
        let request_line = format!("POST /v1/cells/bed/{method}-{index}/{method}");
        let mut stream = BufReader::new(self.open_connection().await?);
        for round in 0.. {
            let body = format!("\"{}\"", (round % 10).to_string().repeat(1 + padding));
            let request = self.format_head(&request_line, body.len()) + &body;
            stream.write_all(request.as_bytes()).await?;
            if read_status(&mut stream).await? == 200 {
                ANSWER_COUNT.fetch_add(1, Relaxed);
            } else {
                sleep(RETRY_DELAY).await;
            }
        }
        Ok(())
    }

    /// The kernel sizes a send buffer by the segment size. With that of loopback, it holds megabytes.
    async fn open_connection(&self) -> Result<TcpStream> {
        let socket = TcpSocket::new_v4()?;
        SockRef::from(&socket).set_tcp_mss(1460)?;
        Ok(socket.connect(self.http_address).await?)
    }

    fn format_head(&self, request_line: &str, body_bytes: usize) -> String {
        crate::support::format_request_head(&self.token, request_line, body_bytes)
    }

    /// Neither sends a body nor reads the response.
    async fn send_head(&self, request_line: &str, body_bytes: usize) -> Result<()> {
        let mut stream = self.open_connection().await?;
        stream.write_all(self.format_head(request_line, body_bytes).as_bytes()).await?;
        std::future::pending().await
    }

    async fn send_publishes(&self, index: usize) -> Result<()> {
        let mut stream = open_mqtt_stream(self.mqtt_address, &self.token, "").await?;
        let topic = format!("cells/bed/sensor-{}/record", index % 500);
        loop {
            for packet_id in 1..=16 {
                stream
                    .feed(build_publish(topic.clone(), "1".into(), NonZeroU16::new(packet_id)))
                    .await?;
            }
            stream.flush().await?;
            for _ in 1..=16 {
                stream.next().await.context("the connection is closed")??;
                ANSWER_COUNT.fetch_add(1, Relaxed);
            }
        }
    }
}

/// Reads a whole response.
async fn read_status(stream: &mut BufReader<TcpStream>) -> Result<u16> {
    let mut head = String::new();
    while stream.read_line(&mut head).await? > "\r\n".len() {}
    let length = head.lines().find_map(|line| line.strip_prefix("Content-Length: "));
    stream.read_exact(&mut vec![0; length.context("no Content-Length")?.parse()?]).await?;
    Ok(head.split(' ').nth(1).context("no status")?.parse()?)
}

fn raise_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}

#[tokio::test]
async fn node_stays_within_its_memory_limit_during_combined_floods() {
    let _guard = TEST_LOCK.lock().await;
    raise_file_limit();
    let limits = BoardLimits { memory_bytes: NODE_BYTES as u64, core_count: 2.0 };
    let group = ControlGroup::create(1, limits).unwrap();
    let mut prefix = Command::new("env");
    group.wrap_command(&mut prefix);
    let swarm = Swarm::start_with_options(3, |options| {
        options.nodes[0].command_prefix =
            prefix.get_args().map(|argument| argument.display().to_string()).collect();
    })
    .await;
    swarm.deploy_script("bed", SCRIPT);
    let (node, mut connections) = (&swarm.cluster.nodes[0], JoinSet::new());
    for (flood, connection_count) in CONNECTION_COUNTS {
        let (_, token) = swarm.create_token("--scope call --scope read --max-request-rate 0");
        let target =
            Target { http_address: node.http_address(), mqtt_address: node.mqtt_address(), token };
        for index in 0..connection_count {
            let target = target.clone();
            connections.spawn(async move {
                sleep(RETRY_DELAY.mul_f64(index as f64 / connection_count as f64)).await;
                while target.run_connection(flood, index).await.is_err() {
                    sleep(4 * RETRY_DELAY).await;
                }
            });
        }
    }
    sleep(FLOOD_DURATION).await;
    connections.shutdown().await;
    wait_until(|| {
        assert_eq!(group.count_oom_kills().unwrap(), 0);
        swarm.build_call(0, "bed/a/fill", "1").send().status == 200
    });
    assert!(ANSWER_COUNT.load(Relaxed) > 0, "no flood has reached a cell");
}

#[tokio::test]
async fn exhausted_node_admits_connections_with_an_admin_token() {
    let _guard = TEST_LOCK.lock().await;
    raise_file_limit();
    let swarm = Swarm::start_with_options(3, |options| {
        options.nodes[0]
            .extra_arguments
            .extend(["--memory-mib=64", "--cache-mib=64"].map(Into::into));
        options.nodes[1..]
            .iter_mut()
            .for_each(|node| node.extra_arguments.push("--weight=1".into()));
    })
    .await;
    swarm.deploy_script("bed", SCRIPT);
    let (_, token) = swarm.create_token("--scope read");
    let (address, mut devices) = (swarm.cluster.nodes[0].mqtt_address(), Vec::new());
    for _ in 0..500 {
        devices.push(open_mqtt_stream(address, &token, "").await.unwrap());
    }
    let get_status =
        |token| swarm.build_request(0, "GET /v1/members").with_token(token).send().status;
    let client = Client::new(swarm.cluster.build_client_config()).unwrap();
    for index in 0..2000 {
        _ = client.call(&format!("bed/{index}").parse().unwrap(), "fill", "1").await;
        if index % 10 == 0 && get_status(&token) == 429 {
            assert_eq!(get_status(swarm.cluster.token()), 200);
            if get_status(&token) == 429 {
                swarm.run_command("call bed/a record 1").unwrap();
                return;
            }
        }
    }
    panic!("the node has never refused the token without `admin`");
}

/// A connection is charged only when its first byte arrives.
#[tokio::test]
async fn connections_that_send_nothing_take_little_memory() {
    const CONNECTION_COUNT: usize = 2000;
    let _guard = TEST_LOCK.lock().await;
    raise_file_limit();
    let swarm = Swarm::start(3).await;
    let node = &swarm.cluster.nodes[0];
    let status_path = format!("{}/status", node.pid().unwrap());
    let read_memory = || read_proc_numbers(&status_path, "RssAnon:").unwrap()[0] as usize * 1024;
    let (initial_bytes, mut connections) = (read_memory(), Vec::new());
    for _ in 0..CONNECTION_COUNT {
        connections.push(TcpStream::connect(node.http_address()).await.unwrap());
    }
    swarm.build_request(0, "GET /v1/members").send().expect_json();
    let bytes_per_connection = read_memory().saturating_sub(initial_bytes) / CONNECTION_COUNT;
    assert!(bytes_per_connection < 4 << 10, "{bytes_per_connection} bytes");
}
