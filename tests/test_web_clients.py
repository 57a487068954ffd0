"""Checks the API with the tools of web developers: an OpenAPI validator and a browser."""

import contextlib
import http.server
import json
import os
import queue
import signal
import subprocess
import threading
import urllib.request

import pytest
from dev_cluster import BINARY, run_dev_cluster
from openapi_spec_validator import validate
from openapi_spec_validator.validation.exceptions import OpenAPIValidationError

LAMP_SOURCE = 'export default { set(cell, value) { cell.emit("level", value); return value; } };'
# Subscribes, calls, and posts the outcome to its own server.
PAGE = b"""<script type="module">
const [url, token] = location.hash.slice(1).split(",");
const cell = `${url}/v1/cells/lamp/${location.hostname}`;
const source = new EventSource(`${cell}/events?access_token=${token}`);
const event = new Promise((resolve) => {
  source.addEventListener("level", ({ data }) => resolve(data));
  source.addEventListener("error", () => resolve("refused"));
});
await new Promise((resolve) => { source.onopen = source.onerror = resolve; });
const headers = { Authorization: `Bearer ${token}`, "Cell-Sender": "page", "Cell-Sequence": "1" };
const reply = await fetch(`${cell}/set`, { method: "POST", headers, body: "7" }).then(
  async (response) => [await response.json(), response.headers.has("Cell-Version")],
  () => "refused",
);
await fetch("/", { method: "POST", body: JSON.stringify([reply, await event]) });
</script>"""


class PageHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(PAGE)

    def do_POST(self):
        self.server.outcomes.put(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(204)
        self.end_headers()


@pytest.fixture(scope="module")
def page_server():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), PageHandler) as server:
        server.outcomes = queue.Queue()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture(scope="module")
def cluster(page_server, tmp_path_factory):
    directory = tmp_path_factory.mktemp("web")
    flag = f"--allow-origin=http://farm.localhost:{page_server.server_port}"
    with run_dev_cluster(directory / ".cellswarm", flag) as description:
        (directory / "lamp.js").write_text(LAMP_SOURCE)
        subprocess.run([BINARY, "deploy", "lamp.js", "--type=lamp"], cwd=directory, check=True)
        yield description


def test_api_description_is_valid(cluster):
    with urllib.request.urlopen(f"{cluster['nodes'][0]['url']}/openapi.json") as response:
        description = json.load(response)
    validate(description)
    del description["paths"]["/v1/members"]["get"]["responses"]["200"]["description"]
    with pytest.raises(OpenAPIValidationError):
        validate(description)


@pytest.mark.parametrize(
    ("host", "expected"),
    [
        ("farm.localhost", [[7, True], "7"]),
        ("other.localhost", ["refused", "refused"]),
        # A page on a member's IP address is another node's dashboard.
        ("127.0.0.1", [[7, True], "7"]),
    ],
)
def test_only_allowed_origins_call_and_subscribe(host, expected, cluster, page_server, tmp_path):
    fragment = f"{cluster['nodes'][0]['url']},{cluster['token']}"
    command = [
        os.environ.get("CHROMIUM", "chromium"),
        *("--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking"),
        "--host-resolver-rules=MAP *.localhost 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        f"--user-data-dir={tmp_path}",
        f"http://{host}:{page_server.server_port}/#{fragment}",
    ]
    with subprocess.Popen(command, start_new_session=True) as browser:
        try:
            assert page_server.outcomes.get(timeout=60) == expected
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(browser.pid, signal.SIGKILL)


@pytest.mark.parametrize("path", ["lamp/b/set", "kv/b/put"])
def test_json_payload_may_have_a_byte_order_mark(path, cluster):
    request = urllib.request.Request(
        f"{cluster['nodes'][0]['url']}/v1/cells/{path}",
        '{"key": "a",\r\n"value": 7}\r\n'.encode("utf-8-sig"),
        {"Authorization": f"Bearer {cluster['token']}"},
    )
    with urllib.request.urlopen(request) as response:
        assert json.load(response)["value"] == 7
