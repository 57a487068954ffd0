"""Sends and streams to HTTP endpoints: a recording server, and InfluxDB."""

import contextlib
import http.server
import json
import os
import socket
import ssl
import subprocess
import threading
import urllib.parse
import urllib.request

import pytest
from support import BINARY, wait_until

SOURCE = """export const readOnly = ["list"];
export default {
  page(cell, { sink = "pager", bodies, expiresInMs }) {
    const options = { onReply: "record", onError: "record", expiresInMs };
    for (const body of bodies) cell.send(`$sink/${sink}`, "post", body, options);
  },
  record(cell, outcome) { cell.state.put("outcomes", [...this.list(cell), outcome]); },
  list: (cell) => cell.state.get("outcomes") ?? [],
  measure(cell, values) { for (const value of values) cell.emit("reading", value); },
  dose(cell) { cell.emit("reading", "dose", { expiresInMs: 1000, retain: false }); },
  warn(cell) { cell.emit("alarm", 1); },
};"""
PORT, INFLUX_PORT = 9000, 9001
URL = f"http://127.0.0.1:{PORT}/hook/secret-path"


class Endpoint(http.server.ThreadingHTTPServer):
    """`answer` maps a body to its status. Without a status, the request gets no response."""

    def __init__(self):
        super().__init__(("127.0.0.1", PORT), Handler)
        self.requests, self.accepted, self.answer = [], [], lambda body: 200
        self.is_closed = threading.Event()

    def list_events(self):
        return [event for body in self.accepted for event in body["events"]]


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        status = self.server.answer(body)
        self.server.requests.append((self.path, self.headers, body))
        if status is None:
            self.server.is_closed.wait()
            return
        if status == 200:
            self.server.accepted.append(body)
        self.send_response(status)
        self.send_header("Location", "/elsewhere")
        self.send_header("Content-Length", "9")
        self.end_headers()
        self.wfile.write(b'{"id": 7}')

    def log_message(self, *arguments):
        pass


@contextlib.contextmanager
def run_endpoint(tls_context=None):
    with Endpoint() as endpoint:
        if tls_context:
            endpoint.socket = tls_context.wrap_socket(endpoint.socket, server_side=True)
        threading.Thread(target=endpoint.serve_forever).start()
        try:
            yield endpoint
        finally:
            endpoint.is_closed.set()
            endpoint.shutdown()


@pytest.fixture
def endpoint(network_namespace):
    with run_endpoint() as endpoint:
        yield endpoint


@pytest.fixture
def swarm(start_swarm):
    swarm = start_swarm()
    swarm.deploy_source("bed", SOURCE)
    return swarm


def add_sink(swarm, name, url, *flags):
    variables = {"CELLSWARM_URL": swarm.nodes[-1]["url"], "CELLSWARM_TOKEN": swarm.token}
    command = [BINARY, "sink", "add", name, "--url", url, *flags]
    subprocess.run(command, env={**os.environ, **variables}, check=True)


def wait_for_outcomes(swarm, cell, count):
    wait_until(lambda: len(swarm.call_method(cell, "list")) >= count)
    return swarm.call_method(cell, "list")


def read_stream_status(swarm):
    return swarm.run_command("sink list")["sinks"][0]["stream"] or {}


def test_posts_in_order_and_retries_with_one_key(swarm, endpoint):
    add_sink(swarm, "pager", URL, "--header", "Authorization: Token secret-value")
    statuses = [503, 429, 200, 302, 401, 200]
    endpoint.answer = lambda body: statuses.pop(0)
    swarm.call_method("bed/a", "page", {"bodies": [{"n": 1}, 2, 3, 4]})
    swarm.call_method("bed/b", "page", {"sink": "absent", "bodies": [5]})
    outcomes = wait_for_outcomes(swarm, "bed/a", 4)
    assert outcomes[0]["reply"] == {"status": 200, "body": {"id": 7}}
    assert [outcome.get("error") for outcome in outcomes] == [None, *2 * ["sink_refused"], None]
    assert wait_for_outcomes(swarm, "bed/b", 1)[0]["error"] == "not_found"

    paths, headers, bodies = zip(*endpoint.requests, strict=True)
    assert list(bodies) == [*3 * [{"n": 1}], 2, 3, 4]
    assert set(paths) == {"/hook/secret-path"}
    assert {header["Authorization"] for header in headers} == {"Token secret-value"}
    keys = [header["Idempotency-Key"] for header in headers]
    assert (len(set(keys[:3])), len(set(keys))) == (1, 4)

    reports = [outcomes, *map(swarm.run_command, ["sink list", "errors", "status"])]
    logs = [path.read_text() for path in swarm.directory.rglob("*.log")]
    assert "a send to a sink has failed" in str(logs)
    assert "secret-" not in str([reports, logs])
    token = swarm.run_command("token create ci --scope deploy")["token"]
    authorization = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    for verb, path in [("PUT", "/other"), ("DELETE", "/pager"), ("GET", "")]:
        body = json.dumps({"url": URL})
        assert swarm.send_request(verb, f"/v1/sinks{path}", body, authorization)[0] == 403


def test_post_survives_the_failure_of_its_host(swarm, endpoint):
    add_sink(swarm, "pager", URL)
    endpoint.answer = lambda body: None
    swarm.call_method("bed/a", "page", {"bodies": [1, 2]})
    wait_until(lambda: endpoint.requests)
    host = swarm.list_replicas("bed/a")[0]
    endpoint.answer = lambda body: 200
    swarm.kill_nodes([host])
    wait_until(lambda: 2 in endpoint.accepted)
    view = swarm.select_node(swarm.list_other_nodes([host])[0])
    assert [outcome["payload"] for outcome in wait_for_outcomes(view, "bed/a", 2)] == [1, 2]
    posts = {(body, headers["Idempotency-Key"]) for _, headers, body in endpoint.requests}
    assert sorted(body for body, _ in posts) == [1, 2]


def test_dead_and_slow_endpoints_delay_no_other_sink(swarm, endpoint):
    for name, url in [("pager", URL), ("slow", URL), ("dead", "http://127.0.0.1:1")]:
        add_sink(swarm, name, url)
    endpoint.answer = lambda body: None if body == "slow" else 200
    for sink in ["slow", "dead"]:
        swarm.call_method(
            f"bed/{sink}", "page", {"sink": sink, "bodies": [sink], "expiresInMs": 5000}
        )
    assert wait_for_outcomes(swarm, "bed/slow", 1)[0]["error"] == "outcome_unknown"
    assert wait_for_outcomes(swarm, "bed/dead", 1)[0]["error"] == "expired"
    for index in range(100):
        swarm.call_method(f"bed/{index}", "page", {"sink": "slow", "bodies": ["slow"]})
    swarm.call_method("bed/0", "page", {"bodies": ["alarm"]})
    assert [outcome["payload"] for outcome in wait_for_outcomes(swarm, "bed/0", 1)] == ["alarm"]


def test_verifies_the_certificate_of_an_endpoint(swarm, tmp_path):
    key, certificate = tmp_path / "key.pem", tmp_path / "certificate.pem"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=pager"
    command += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    subprocess.run([*command.split(), "-keyout", key, "-out", certificate], check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    with run_endpoint(context) as endpoint:
        url = f"https://127.0.0.1:{PORT}"
        add_sink(swarm, "pager", url)
        swarm.call_method("bed/a", "page", {"bodies": [1], "expiresInMs": 2000})
        assert wait_for_outcomes(swarm, "bed/a", 1)[0]["error"] == "expired"
        swarm.call_method("bed/a", "page", {"bodies": [2]})
        add_sink(swarm, "pager", url, "--endpoint-ca-file", certificate)
        assert wait_for_outcomes(swarm, "bed/a", 2)[1]["reply"]["status"] == 200
        assert endpoint.accepted == [2]


def test_stream_loses_nothing_through_an_outage_and_a_failover(swarm, endpoint):
    def list_readings(cell):
        events = [event for event in endpoint.list_events() if event["cell"] == cell]
        return list({event["token"]: event["payload"] for event in events}.values())

    cells = [f"bed/{index}" for index in range(20)]
    add_sink(swarm, "history", URL, "--events", "bed/*", "--event", "reading")
    for cell in cells:
        swarm.call_method(cell, "measure", [0, 1])
        swarm.call_method(cell, "warn")
    wait_until(lambda: all(list_readings(cell) == [0, 1] for cell in cells))
    endpoint.answer = lambda body: 500
    for cell in cells:
        swarm.call_method(cell, "measure", list(range(2, 62)))
    wait_until(lambda: "500" in str(read_stream_status(swarm).get("error")))
    owner = next(node for node in swarm.nodes if node["name"] == read_stream_status(swarm)["node"])
    swarm.kill_nodes([owner])
    view = swarm.select_node(swarm.list_other_nodes([owner])[0])
    for cell in cells:
        view.call_method(cell, "measure", [62])
    endpoint.answer = lambda body: 200
    wait_until(lambda: all(62 in list_readings(cell) for cell in cells))
    assert list(map(list_readings, cells)) == len(cells) * [list(range(63))]


def test_stream_reports_lost_and_expired_events_as_gaps(swarm, endpoint):
    add_sink(swarm, "history", URL, "--events", "bed/*")
    endpoint.answer = lambda body: 503
    swarm.call_method("bed/dosed", "dose")
    wait_until(lambda: endpoint.requests and "$gap" in str(endpoint.requests[-1][2]))
    for start in range(0, 400, 200):
        swarm.call_method("bed/busy", "measure", list(range(start, start + 200)))
    wait_until(lambda: read_stream_status(swarm))
    name = read_stream_status(swarm)["node"]
    swarm.kill_nodes([node for node in swarm.nodes if node["name"] == name])
    endpoint.answer = lambda body: 200
    wait_until(lambda: {event["cell"] for event in endpoint.list_events()} >= {"bed/dosed"})
    wait_until(lambda: 399 in [event["payload"] for event in endpoint.list_events()])
    gaps = {event["cell"] for event in endpoint.list_events() if event["event"] == "$gap"}
    assert gaps == {"bed/dosed", "bed/busy"}
    assert "dose" not in [event["payload"] for event in endpoint.list_events()]


def test_stream_halves_a_batch_that_is_too_large(swarm, endpoint):
    add_sink(swarm, "history", URL, "--events", "bed/*")
    endpoint.answer = lambda body: 413 if len(body["events"]) > 10 else 200
    swarm.call_method("bed/a", "measure", list(range(99)))
    wait_until(lambda: len(endpoint.list_events()) >= 99)
    payloads = {event["token"]: event["payload"] for event in endpoint.list_events()}
    assert list(payloads.values()) == list(range(99))


def test_apply_changes_sinks_without_showing_secrets(swarm, tmp_path):
    def apply_file(text, password):
        (tmp_path / "site.toml").write_text(text)
        report = swarm.run_command("apply", tmp_path / "site.toml", "--set", f"key={password}")
        assert password not in str(report)
        return [change["subject"] for change in report["changes"]]

    text = f'[sinks.pager]\nurl = "{URL}"\nheaders = {{ Authorization = "${{key}}" }}'
    changes = [apply_file(text, password) for password in ["secret-1", "secret-1", "secret-2"]]
    assert changes == [["sink pager"], [], ["sink pager"]]
    assert apply_file(text.replace("pager", "other"), "secret-2") == ["sink other", "sink pager"]
    assert [sink["name"] for sink in swarm.run_command("sink list")["sinks"]] == ["other"]


@pytest.fixture
def query_influxdb(network_namespace, tmp_path):
    def run_query(text):
        body = urllib.parse.urlencode({"db": "farm", "q": text}).encode()
        with urllib.request.urlopen(f"http://127.0.0.1:{INFLUX_PORT}/query", body) as response:
            series = json.load(response)["results"][0].get("series", [])
        return [
            dict(zip(part["columns"], row, strict=True))
            for part in series
            for row in part["values"]
        ]

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", INFLUX_PORT)) == 0

    (tmp_path / "influxdb.conf").write_text(f"""reporting-disabled = true
        reporting-enabled = false
        [meta]
        dir = "{tmp_path}/meta"
        [data]
        dir = "{tmp_path}/data"
        wal-dir = "{tmp_path}/wal"
        [http]
        bind-address = "127.0.0.1:{INFLUX_PORT}"
        """)
    with subprocess.Popen(["influxd", "-config", tmp_path / "influxdb.conf"]) as process:
        try:
            wait_until(is_listening)
            yield run_query
        finally:
            process.kill()


def test_streams_to_influxdb(swarm, query_influxdb):
    url = f"http://127.0.0.1:{INFLUX_PORT}/write?db=farm"
    add_sink(swarm, "history", url, "--events", "bed/*", "--format", "influx")
    name, text = 'a b,c="d"\\', 'x" ph=0 1\nreading,cell=forged ph=14\\'
    readings = [{"ph": 7}, {"ph": 6.5, "pump": {"on": True}, "note": text, 'a ="b",\n': 1}]
    swarm.call_method(f"bed/{urllib.parse.quote(name)}", "measure", readings)
    wait_until(lambda: "404" in str(read_stream_status(swarm).get("error")))
    query_influxdb("CREATE DATABASE farm")
    wait_until(lambda: len(query_influxdb("SELECT * FROM reading")) == 2)
    first, second = query_influxdb("SELECT * FROM reading")
    assert (first["ph"], second["ph"], second["pump.on"]) == (7, 6.5, True)
    assert urllib.parse.unquote(second["cell"]) == f"bed/{name}"
    assert (second["note"], second["a =%22b%22,%0A"]) == (text.replace("\n", "\\n"), 1)

    swarm.call_method("bed/b", "measure", [{"ph": "broken"}, {"ph": 5}])
    wait_until(lambda: read_stream_status(swarm)["refused_batch_count"] == 1)
    swarm.call_method("bed/b", "measure", [{"ph": 4}])
    wait_until(lambda: len(query_influxdb("SELECT ph FROM reading")) == 4)


def test_sends_and_streams_carry_the_cause(swarm, endpoint):
    source = """export default { page(cell) {
      cell.emit("reading", 1);
      cell.send("$sink/pager", "post", {});
      return cell.message.causeId;
    } };"""
    swarm.deploy_source("probe", source)
    add_sink(swarm, "pager", URL, "--events", "probe/*")
    wait_until(lambda: read_stream_status(swarm))
    cause_id = swarm.call_method("probe/a", "page")
    wait_until(lambda: len(endpoint.requests) == 2)
    cause_ids = [
        body["events"][0]["cause_id"] if body else headers["Cell-Cause-Id"]
        for _, headers, body in endpoint.requests
    ]
    assert cause_ids == [cause_id, cause_id]
