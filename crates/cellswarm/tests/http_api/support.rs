//! A local swarm, and the means to run curl and `cellswarm` against it.

use std::io::{BufRead, BufReader};
use std::process::{Child, ChildStdout, Command, Output, Stdio};
use std::time::{Duration, Instant};

use cellswarm_launcher::{ClusterOptions, LocalCluster};
use serde_json::Value;
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_cellswarm");
pub const ADD_ONE: &str = r#"{"key":"count","amount":1}"#;
pub const GET_COUNT: &str = r#"{"key":"count"}"#;
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Swarm {
    pub cluster: LocalCluster,
    pub directory: TempDir,
}

impl Swarm {
    /// Starts `node_count` nodes with three replicas of each cell and the type `kv`.
    pub async fn start(node_count: usize) -> Self {
        Self::start_with_options(node_count, |_| {}).await
    }

    pub async fn start_with_options(
        node_count: usize,
        edit: impl FnOnce(&mut ClusterOptions),
    ) -> Self {
        let directory = TempDir::new().unwrap();
        let mut options = ClusterOptions {
            replica_count: 3,
            directory_count: 8,
            types: vec![("kv", cellswarm_examples::KV)],
            ..ClusterOptions::new(BINARY, directory.path(), node_count)
        };
        edit(&mut options);
        Self { cluster: LocalCluster::start(options).await.unwrap(), directory }
    }

    /// `request_line` is `METHOD PATH`.
    pub fn build_request(&self, node_index: usize, request_line: &str) -> Request {
        let (method, path) = request_line.split_once(' ').unwrap();
        let mut command = Command::new("curl");
        command.args([
            "-q",
            "-sS",
            "--noproxy",
            "*",
            "--max-time",
            "60",
            "--no-buffer",
            "--include",
        ]);
        command.args([
            "-H",
            "Expect:",
            "-X",
            method,
            &(self.cluster.nodes[node_index].url() + path),
        ]);
        command.current_dir(&self.directory).stdout(Stdio::piped());
        Request { command, token: self.cluster.token().to_owned() }
    }

    /// `address` is `TYPE/NAME/METHOD`.
    pub fn build_call(&self, node_index: usize, address: &str, payload: &str) -> Request {
        self.build_request(node_index, &format!("POST /v1/cells/{address}")).with_body(payload)
    }

    /// Returns `cellswarm` for the first node. `arguments` are separated by spaces.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(arguments.split(' ')).current_dir(&self.directory);
        command.env("CELLSWARM_URL", self.cluster.nodes[0].url());
        command.env("CELLSWARM_TOKEN", self.cluster.token());
        command.env("CELLSWARM_KEY_FILE", self.cluster.key_file_path());
        command
    }

    pub fn run_command(&self, arguments: &str) -> Result<Value, String> {
        Ok(serde_json::from_slice(&check_output(self.build_command(arguments).arg("--json"))?)
            .unwrap())
    }

    /// Adds 1 to each of the first `cell_count` cells `kv/counter-INDEX`.
    pub fn increment_counters(&self, cell_count: usize) {
        for index in 0..cell_count {
            self.build_call(0, &format!("kv/counter-{index}/add"), ADD_ONE).send().expect_json();
        }
    }

    #[track_caller]
    pub fn assert_counters(&self, cell_count: usize, expected_value: u64) {
        for index in 0..cell_count {
            let read = self.build_call(index % 3, &format!("kv/counter-{index}/get"), GET_COUNT);
            assert_eq!(read.send().expect_json()["value"], expected_value, "counter {index}");
        }
    }

    /// Waits until the first node reports `status` for the member at `node_index`.
    #[track_caller]
    pub fn wait_for_status(&self, node_index: usize, status: &str) {
        wait_until(|| {
            self.run_command("members").unwrap()["members"][node_index]["status"] == status
        });
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        std::fs::write(self.directory.path().join(name), contents).unwrap();
    }

    pub fn deploy_script(&self, type_name: &str, source: &str) -> Value {
        self.write_file("cell.js", source);
        self.run_command(&format!("deploy cell.js --type {type_name}")).unwrap()
    }

    /// Returns the ID and the secret of a new token.
    pub fn create_token(&self, flags: &str) -> (String, String) {
        let created = self.run_command(&format!("token create test {flags}")).unwrap();
        ["id", "token"].map(|field| created[field].as_str().unwrap().to_owned()).into()
    }

    pub fn restart_node(&mut self, node_index: usize, probe_path: &str) {
        self.cluster.nodes[node_index].kill_process();
        self.cluster.nodes[node_index].start_process().unwrap();
        wait_until(|| {
            self.build_request(node_index, &format!("GET {probe_path}")).send().status == 200
        });
    }
}

pub struct Request {
    command: Command,
    token: String,
}

impl Request {
    pub fn with_token(self, token: &str) -> Self {
        Self { token: token.to_owned(), ..self }
    }

    pub fn with_header(mut self, header: &str) -> Self {
        self.command.args(["-H", header]);
        self
    }

    /// `@NAME` sends a file from [`Swarm::write_file`].
    pub fn with_body(mut self, body: &str) -> Self {
        self.command.args(["--data-binary", body]);
        self
    }

    /// The status is 0 if there is no response.
    pub fn send(self) -> Response {
        let text = String::from_utf8(self.spawn_curl().wait_with_output().unwrap().stdout).unwrap();
        let (head, body) = text.split_once("\r\n\r\n").unwrap_or_default();
        let status = head.split(' ').nth(1).map_or(0, |status| status.parse().unwrap());
        Response { status, head: head.to_owned(), body: body.to_owned() }
    }

    /// Returns when the subscription is established.
    pub fn open_stream(self) -> EventStream {
        let mut process = self.spawn_curl();
        let mut stream =
            EventStream { reader: BufReader::new(process.stdout.take().unwrap()), process };
        assert_eq!(stream.read_block()[0], "HTTP/1.1 200 OK");
        stream
    }

    fn spawn_curl(mut self) -> Child {
        self.command.args(["-H", &format!("Authorization: Bearer {}", self.token)]);
        self.command.spawn().expect("curl is installed")
    }
}

#[derive(Debug)]
pub struct Response {
    pub status: u16,
    head: String,
    pub body: String,
}

impl Response {
    pub fn get_header(&self, name: &str) -> Option<&str> {
        self.head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
    }

    #[track_caller]
    pub fn expect_json(&self) -> Value {
        assert_eq!(self.status, 200, "{self:?}");
        serde_json::from_str(&self.body).unwrap()
    }

    #[track_caller]
    pub fn expect_error(&self, status: u16, code: &str) -> Value {
        let body: Value = serde_json::from_str(&self.body).unwrap_or_default();
        assert_eq!((self.status, body["error"].as_str()), (status, Some(code)), "{self:?}");
        assert!(body["message"].is_string(), "{self:?}");
        body
    }
}

pub struct EventStream {
    process: Child,
    reader: BufReader<ChildStdout>,
}

impl EventStream {
    /// Returns the name, data and ID of the next event, or `None` at the end of the stream.
    pub fn read_event(&mut self) -> Option<[String; 3]> {
        loop {
            let lines = Some(self.read_block()).filter(|lines| !lines.is_empty())?;
            let find_field = |prefix: &str| lines.iter().find_map(|line| line.strip_prefix(prefix));
            if find_field("event: ").is_some() {
                return Some(
                    ["event: ", "data: ", "id: "]
                        .map(|prefix| find_field(prefix).unwrap_or_default().to_owned()),
                );
            }
        }
    }

    fn read_block(&mut self) -> Vec<String> {
        (&mut self.reader).lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect()
    }
}

impl Drop for EventStream {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

/// Returns stdout on success and stderr on failure.
pub fn check_output(command: &mut Command) -> Result<Vec<u8>, String> {
    let Output { status, stdout, stderr } = command.output().unwrap();
    if status.success() { Ok(stdout) } else { Err(String::from_utf8(stderr).unwrap()) }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "{expected:?} is not in {text:?}");
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(
            start_time.elapsed() < WAIT_TIMEOUT,
            "the condition is false after {WAIT_TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// `request_line` is `METHOD PATH`.
pub fn format_request_head(token: &str, request_line: &str, body_bytes: usize) -> String {
    format!(
        "{request_line} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: {body_bytes}\r\n\r\n"
    )
}
