"""The operator's commands stay correct when they are interrupted or their nodes fail."""

import contextlib
import fcntl
import hashlib
import http.client
import http.server
import json
import select
import signal
import socket
import socketserver
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from dev_cluster import BINARY
from fault_swarm import get_node_flag
from support import pause_nodes, stop_process, wait_until

FARM_SOURCE = """export const readOnly = ["getCounts"];
const increment = (cell, key) => cell.state.put(key, (cell.state.get(key) ?? 0) + 1);
export default {
  schedule(cell) { cell.setTimer("tick", { periodMs: 500 }); },
  tick(cell) { increment(cell, "ticks"); },
  dose(cell) { increment(cell, "doses"); },
  getCounts: (cell) => ["ticks", "doses"].map((key) => cell.state.get(key) ?? 0),
};"""
CELLS = [f"farm/bed-{index}" for index in range(20)]
MAX_RATE = "--max-rate 9999"
LONG_TIMEOUT = {"Cell-Timeout-Ms": "20000"}


@contextlib.contextmanager
def spawn_command(swarm, command, *arguments, **options):
    flags = ["--url", swarm.nodes[2]["url"], "--token", swarm.token]
    with subprocess.Popen([BINARY, command, *flags, *arguments], **options) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.fixture
def backup_path(start_swarm, tmp_path):
    """A backup of `CELLS`, each with a periodic timer."""
    source, path = start_swarm(), tmp_path / "site.backup"
    source.deploy_source("farm", FARM_SOURCE)
    for cell in CELLS:
        source.call_method(cell, "schedule")
    source.run_command(f"backup {MAX_RATE}", path)
    source.kill_nodes(source.nodes)
    return path


def interrupt_restore(swarm, backup_path, request_path):
    """Kills `restore` at its first request whose path contains `request_path`."""
    with run_truncating_proxy(swarm, request_path.encode()) as (url, has_truncated):
        flags = [*MAX_RATE.split(), "--url", url, "--token", swarm.token]
        command = [BINARY, "restore", backup_path, *flags]
        with subprocess.Popen(command) as process:
            try:
                wait_until(has_truncated)
            finally:
                process.kill()


@contextlib.contextmanager
def run_truncating_proxy(swarm, pattern):
    """Forwards HTTP to the last node, and discards everything from the first `pattern` on."""
    address, is_truncated = urlsplit(swarm.nodes[-1]["url"]), threading.Event()

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection((address.hostname, address.port)) as upstream:
                peers = {self.request: upstream, upstream: self.request}
                with contextlib.suppress(ConnectionError):
                    while data := (source := select.select(peers, [], [])[0][0]).recv(1 << 16):
                        if source is self.request and pattern in data:
                            is_truncated.set()
                        if not is_truncated.is_set():
                            peers[source].sendall(data)

    with run_server(Handler) as url:
        yield url, is_truncated.is_set


@contextlib.contextmanager
def run_server(handler_class):
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), handler_class) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def wait_for_timers(swarm, cells):
    wait_until(lambda: swarm.send_request("POST", f"/v1/cells/{cells[0]}/getCounts")[0] == 200)
    counts = {cell: swarm.call_method(cell, "getCounts")[0] for cell in cells}
    wait_until(lambda: all(swarm.call_method(c, "getCounts")[0] > counts[c] for c in cells))


def test_nodes_finish_a_restore_that_stops_after_its_imports(start_swarm, backup_path):
    swarm = start_swarm()
    interrupt_restore(swarm, backup_path, "/suspension")
    wait_for_timers(swarm, CELLS)

    swarm.call_method(CELLS[0], "dose")
    deployment = swarm.deploy_source("farm", FARM_SOURCE + "// A later version")["deployment"]
    assert swarm.run_command(f"restore {MAX_RATE}", backup_path) == {
        "cell_count": len(CELLS),
        "generation": 1,
    }
    assert swarm.call_method(CELLS[0], "getCounts")[1] == 1
    assert swarm.run_command(f"cell inspect {CELLS[0]}")["deployment"] == deployment
    with pytest.raises(RuntimeError, match="has user cells"):
        swarm.run_command(f"restore {MAX_RATE}", backup_path)


def test_restore_finishes_after_a_blackout_that_follows_its_imports(start_swarm, backup_path):
    swarm = start_swarm()
    interrupt_restore(swarm, backup_path, "/suspension")
    swarm.kill_nodes(swarm.nodes)
    swarm.restart_nodes(swarm.nodes[1:])
    wait_for_timers(swarm, CELLS)


def test_types_cannot_change_during_an_interrupted_restore(start_swarm, backup_path):
    swarm = start_swarm()
    for version in range(2):
        swarm.deploy_source("unused", f"{FARM_SOURCE}// {version}")
    interrupt_restore(swarm, backup_path, "/v1/routes/")
    for change_type in [
        lambda: swarm.deploy_source("farm", FARM_SOURCE + "// A later version"),
        lambda: swarm.run_command("deployment rollback --type unused"),
        lambda: swarm.run_command("deployment remove --type unused"),
    ]:
        with pytest.raises(RuntimeError, match="while a restore is in progress"):
            change_type()
    swarm.run_command(f"restore {MAX_RATE}", backup_path)
    assert swarm.deploy_source("farm", FARM_SOURCE + "// A later version")["deployment"] == 2


def test_restore_exceeds_a_generation_that_only_the_directory_has(start_swarm, tmp_path):
    swarm, path = start_swarm(), tmp_path / "empty.backup"
    swarm.run_command(f"backup {MAX_RATE}", path)
    swarm.run_command(f"restore {MAX_RATE} --min-generation 5", path)
    swarm.run_command(f"backup {MAX_RATE}", path)
    assert swarm.run_command(f"restore {MAX_RATE}", path) == {"cell_count": 0, "generation": 6}


def get_activity(swarm, node):
    status, body = swarm.send_request("GET", f"/v1/members/{node['name']}", node=swarm.nodes[2])
    return body if status == 200 else {}


def test_reboot_ignores_a_restart_that_precedes_its_command(start_swarm, tmp_path):
    swarm = start_swarm()
    first, second, *_, fourth, fifth = swarm.nodes
    view = swarm.select_node(swarm.nodes[2])

    def get_status(node):
        members = view.run_command("members")["members"]
        return next(member["status"] for member in members if member["name"] == node["name"])

    # The node that has started last restarts first.
    swarm.kill_nodes([first])
    swarm.restart_nodes([first])
    wait_until(lambda: swarm.send_request("GET", "/readyz", node=first)[0] == 200)
    wait_until(lambda: get_activity(swarm, first).get("boot_count") == 2)
    swarm.kill_nodes([fourth, fifth])
    wait_until(lambda: get_status(fourth) == get_status(fifth) == "down")
    names = f"{first['name']},{second['name']}"
    with spawn_command(swarm, "reboot", "--nodes", names, "--", "touch", f"{tmp_path}/{{name}}"):
        wait_until(lambda: get_activity(swarm, first).get("hosted_cell_count") == 0)
        # Longer than the longest interval between the polls of the drain.
        time.sleep(5.5)
        swarm.kill_nodes([first])
        swarm.restart_nodes([first])
        wait_until(lambda: get_activity(swarm, first).get("boot_count") == 3)
        swarm.restart_nodes([fourth])
        wait_until((tmp_path / first["name"]).exists)
        time.sleep(5)
        assert not (tmp_path / second["name"]).exists()
        assert get_status(first) == "draining"
        swarm.kill_nodes([first])
        swarm.restart_nodes([first])
        wait_until((tmp_path / second["name"]).exists)


def test_drain_continues_after_a_restart_of_its_node(start_swarm):
    swarm = start_swarm()
    node, second, _, fourth, fifth = swarm.nodes
    log_path = swarm.directory / f"{node['name']}.log"
    with contextlib.ExitStack() as stack:
        # Without a majority the node hands over no cell, so the command is still waiting.
        with pause_nodes([second, fourth, fifth]):
            arguments = [node["name"], "--wait-timeout", "40"]
            process = stack.enter_context(spawn_command(swarm, "drain", *arguments))
            wait_until(lambda: "mode=Draining" in log_path.read_text())
            stop_process(process.pid)
        swarm.kill_nodes([node])
        swarm.restart_nodes([node])
        wait_until(lambda: get_activity(swarm, node).get("hosted_cell_count"))
        process.send_signal(signal.SIGCONT)
        assert process.wait() == 0
    assert get_activity(swarm, node)["hosted_cell_count"] == 0


def test_token_names_may_come_from_a_windows_text_file(start_swarm):
    swarm = start_swarm()
    flags = ["--scope", "call", "--url", swarm.nodes[0]["url"], "--token", swarm.token]
    names = "first\r\n\r\nsecond\r\n".encode("utf-8-sig")
    output = subprocess.check_output(["xargs", BINARY, "token", "create", *flags], input=names)
    assert [line.split(b" ")[0] for line in output.splitlines()] == [b"first", b"second"]


def test_errors_shows_the_reason_in_a_message_of_several_lines(start_swarm):
    swarm = start_swarm()
    throw = "throw Error(JSON.stringify([{ code: 'too_big' }], null, 2))"
    swarm.deploy_source("doser", f"export default {{ validate() {{ {throw}; }} }};")
    swarm.send_request("POST", "/v1/cells/doser/a/validate")
    command = [BINARY, "errors", "--url", swarm.nodes[0]["url"], "--token", swarm.token]
    wait_until(lambda: b"too_big" in subprocess.check_output(command))


def test_reboot_distinguishes_two_builds_of_one_release(start_swarm, tmp_path):
    swarm, other_binary = start_swarm(), tmp_path / "cellswarm"
    content = Path(BINARY).read_bytes() + b"another build"
    other_binary.write_bytes(content)
    other_binary.chmod(0o700)
    node, marker = swarm.nodes[0], tmp_path / "command-has-run"
    flags = ["--nodes", node["name"], "--expect-sha256", hashlib.sha256(content).hexdigest()]
    for binary, expected_status in [(BINARY, 1), (other_binary, 0)]:
        with spawn_command(swarm, "reboot", *flags, "--", "touch", marker) as process:
            wait_until(marker.exists)
            marker.unlink()
            swarm.kill_nodes([node])
            node["command"][0] = str(binary)
            swarm.restart_nodes([node])
            assert process.wait(120) == expected_status
    other_binary.unlink()

    version = get_activity(swarm, node)["software_version"]
    for selection in [flags, ["--expect-version", version]]:
        arguments = [*selection, "--", "false"]
        with spawn_command(swarm, "reboot", *arguments, stderr=subprocess.PIPE) as process:
            assert f"Skipping {node['name']}, which runs" in process.communicate()[1].decode()
            assert process.returncode == 0


def test_delayed_first_request_does_not_end_the_restore_of_its_retry(start_swarm, backup_path):
    swarm = start_swarm()
    state = json.dumps({"checksum": backup_path.read_bytes()[-32:].hex(), "generation": 1})
    request = ("PUT", "/v1/restore", state, {"Cell-Timeout-Ms": "60000"}, swarm.nodes[0])

    def is_restoring():
        _, body = swarm.send_request("POST", "/v1/cells/recorder/absent/list")
        return "a restore is in progress" in str(body)

    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as faults:
        # The request waits for the paused member between its commit and its check for user cells.
        with pause_nodes(swarm.nodes[1:2]):
            executor.submit(swarm.send_request, *request)
            wait_until(is_restoring)
            faults.enter_context(pause_nodes(swarm.nodes[:1]))
        interrupt_restore(swarm, backup_path, "/v1/time/zone")
    assert is_restoring()
    swarm.run_command(f"restore {MAX_RATE}", backup_path)
    wait_for_timers(swarm, CELLS)


def test_unreported_outcome_does_not_skip_a_restore_into_an_empty_swarm(start_swarm, tmp_path):
    swarm, path = start_swarm(), tmp_path / "settings.backup"
    swarm.run_command("time zone Asia/Tokyo")
    swarm.run_command(f"backup {MAX_RATE}", path)
    interrupt_restore(swarm, path, "DELETE /v1/restore/outcome")
    swarm.run_command("time zone Europe/Amsterdam")
    swarm.run_command(f"restore {MAX_RATE}", path)
    assert swarm.run_command("time")["zone"] == "Asia/Tokyo"


def test_doctor_reports_an_interrupted_restore(start_swarm, backup_path):
    swarm = start_swarm()
    interrupt_restore(swarm, backup_path, "/v1/routes/")
    with spawn_command(swarm, "doctor", stdout=subprocess.PIPE) as process:
        assert b"[unfinished_restore]" in process.communicate()[0]
        assert process.returncode == 1


def test_backup_writes_to_the_target_of_a_symbolic_link(start_swarm, tmp_path):
    swarm, link, target = start_swarm(), tmp_path / "latest", tmp_path / "disk/site.backup"
    link.symlink_to("disk/site.backup")
    with pytest.raises(RuntimeError, match="No such file"):
        swarm.run_command(f"backup {MAX_RATE}", link)
    target.parent.mkdir()
    for _ in range(2):
        swarm.run_command(f"backup {MAX_RATE}", link)
        assert link.is_symlink() and target.read_bytes().startswith(b"cellswarm-backup")
        target.write_text("an earlier backup")


def test_nodes_agree_on_tokens_after_revocations_time_out(start_swarm):
    swarm = start_swarm()
    names = [f"device-{index}" for index in range(60)]
    tokens = swarm.run_command("token create --scope read", *names)["tokens"]
    # A later change of a shard would complete an earlier one.
    tokens = list({int(token["id"][:2], 16) % 64: token for token in tokens}.values())
    # This keeps the timeouts below the duration of a request, so that some end between its commits.
    timeout_ms = 1
    for token in tokens:
        headers = {"Cell-Timeout-Ms": str(int(timeout_ms))}
        status, _ = swarm.send_request("DELETE", f"/v1/tokens/{token['id']}", headers=headers)
        timeout_ms = 1 if status == 200 else timeout_ms * 1.5

    def list_token_ids(node):
        listed = swarm.select_node(node).read_json("/v1/tokens")["tokens"]
        return frozenset(token["id"] for token in listed)

    wait_until(lambda: len(set(map(list_token_ids, swarm.nodes))) == 1)
    for token in tokens:
        assert swarm.send_request("DELETE", f"/v1/tokens/{token['id']}")[0] in (200, 404)
        headers = {"Authorization": f"Bearer {token['token']}"}
        for node in swarm.nodes:
            assert swarm.send_request("GET", "/v1/types", headers=headers, node=node)[0] == 401


def test_retried_token_creation_stores_one_token(start_swarm):
    swarm, errors = start_swarm(), [(503, {"error": "unavailable", "message": "timed out"})]

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            request = self.rfile.read(int(self.headers["Content-Length"]))
            response = swarm.send_request("POST", self.path, request)
            status, body = errors.pop() if errors else response
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    with run_server(Handler) as url:
        created = swarm.select_node({"url": url}).run_command("token create sensor --scope call")
    listed = swarm.run_command("token list")["tokens"]
    assert not errors
    assert [token["id"] for token in listed if "sensor" in str(token)] == [created["id"]]


def test_first_resumption_retries_a_stored_refusal(start_swarm, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    swarm = start_swarm()
    source = """export default {
      echo(cell, payload) { if (true) cell.send(cell.name, "echo", payload); },
      dose(cell) {
        for (let index = 0; index < 15; index++) cell.send(cell.name, "echo", "x".repeat(8000));
      },
    };"""

    def is_empty(field):
        status, report = swarm.send_request("GET", "/v1/cells/doser/a", headers=headers)
        assert status in (200, 429)
        return status == 200 and not report[field]

    def is_dose_refused():
        status, body = swarm.send_request("POST", "/v1/cells/doser/a/dose")
        assert status in (200, 429) or body["error"] == "outbox_full"
        return status == 422

    headers = {"Cell-Timeout-Ms": "30000"}
    swarm.deploy_source("doser", source)
    wait_until(is_dose_refused)
    with spawn_command(swarm, "call", "--all", "doser/a*", "dose", stdout=subprocess.PIPE) as call:
        assert b"outbox_full" in call.communicate()[0]
    swarm.deploy_source("doser", source.replace("true", "false"))
    wait_until(lambda: is_empty("outbox_count"))
    assert not swarm.run_command("call --all doser/a* dose --resume")["is_duplicate"]


def test_node_loads_new_code_while_its_module_file_hangs(start_swarm):
    swarm = start_swarm()
    node, source = swarm.nodes[0], FARM_SOURCE.encode()
    name = f"module-{hashlib.sha256(source).hexdigest()}.dat"
    path = Path(get_node_flag(node, "--data-dir"), name)
    # A lease blocks every other process that opens the file, for up to 45 s.
    with path.open("w") as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        assert swarm.send_request("PUT", "/v1/types/farm", source, LONG_TIMEOUT)[0] == 200
        call = ("POST", "/v1/cells/farm/absent/getCounts", None, LONG_TIMEOUT, node)
        assert swarm.send_request(*call) == (200, [0, 0])
        assert fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the node did not open it"


def test_allows_the_origin_of_a_dashboard_that_was_opened_by_a_tls_name(start_swarm):
    address = urlsplit(start_swarm("--tls-name=farm.example").nodes[0]["url"])
    for name, is_allowed in [("farm.example", True), ("other.example", False)]:
        with contextlib.closing(http.client.HTTPConnection(address.netloc)) as connection:
            origin = f"https://{name}:{address.port}"
            connection.request("GET", "/healthz", headers={"Origin": origin})
            header = connection.getresponse().getheader("Access-Control-Allow-Origin")
            assert (header == origin) == is_allowed


def write_mutual_senders(swarm, directory, deployed_types, is_canary=False):
    """Returns a site file whose two types send to each other's new method by a computed name."""
    for name in deployed_types:
        swarm.deploy_source(name, "export default { dose() {} };")
    lines = [] if is_canary else ["[routes]", "[types]"]
    for name, other_name in [("bed", "valve"), ("valve", "bed")]:
        (directory / f"{name}.ts").write_text(
            f"""export default {{
              dose(cell) {{ cell.send("{other_name}/a", "RECEIVE".toLowerCase()); }},
              receive(cell) {{ cell.state.put("count", (cell.state.get("count") ?? 0) + 1); }},
              getCount: (cell) => cell.state.get("count") ?? 0,
            }};"""
        )
        canary = f'[canaries.{name}]\nmodule = "{name}.ts"\ncells = ["{name}/a"]'
        lines.append(canary if is_canary else f'{name} = "{name}.ts"')
    path = directory / "site.toml"
    path.write_text("\n".join(lines))
    return path


@pytest.mark.parametrize("deployed_types", [["bed", "valve"], ["bed"], ["valve"], []])
def test_apply_deploys_types_that_send_to_each_other(swarm, tmp_path, deployed_types):
    swarm.run_command("apply", write_mutual_senders(swarm, tmp_path, deployed_types))
    for name, other_name in [("bed", "valve"), ("valve", "bed")]:
        swarm.call_method(f"{name}/a", "dose")
        wait_until(lambda cell=f"{other_name}/a": swarm.call_method(cell, "getCount") == 1)


@pytest.mark.parametrize("is_canary", [False, True])
@pytest.mark.parametrize("request_start", [b"PUT /v1/types/valve/staged", b"PUT /v1/types?"])
def test_interrupted_apply_deploys_all_types_or_none(swarm, tmp_path, request_start, is_canary):
    def list_statuses():
        paths = ["/v1/cells/bed/a/receive", "/v1/cells/valve/a/receive"]
        return [swarm.send_request("POST", path, headers=LONG_TIMEOUT)[0] for path in paths]

    path = write_mutual_senders(swarm, tmp_path, ["bed", "valve"], is_canary)
    with run_truncating_proxy(swarm, request_start) as (url, has_truncated):
        command = [BINARY, "apply", path, "--url", url, "--token", swarm.token, "--timeout=60"]
        with subprocess.Popen(command) as process:
            try:
                wait_until(has_truncated)
            finally:
                process.kill()
    assert list_statuses() == [404, 404]
    swarm.run_command("apply", path)
    assert list_statuses() == [200, 200]


def test_one_refused_deployment_prevents_the_others(swarm):
    def stage_source(name, source):
        path = f"/v1/types/{name}/staged"
        _, staged = swarm.send_request("PUT", path, source.encode(), LONG_TIMEOUT)
        return {"type": name, "module_hash": staged["module_hash"]}

    swarm.deploy_source("valve", "export default { close() {} };")
    source = "export default { flush() {} };"
    body = json.dumps({"deployments": [stage_source(name, source) for name in ["bed", "valve"]]})
    headers = {**LONG_TIMEOUT, "Content-Type": "application/json"}
    status, error = swarm.send_request("PUT", "/v1/types", body.encode(), headers)
    assert (status, error["error"]) == (409, "conflict")
    assert swarm.send_request("GET", "/v1/types/bed/deployments")[0] == 404
    status, deployments = swarm.send_request("PUT", "/v1/types?force=true", body.encode(), headers)
    assert (status, [info["deployment"] for info in deployments]) == (200, [1, 2])


def test_backup_starts_through_another_node_if_the_first_fails(swarm, tmp_path):
    requests = []

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            requests.append(self.request.recv(1 << 16))

    def run_backup(url):
        """Returns true if the command has selected `url`, which it does at random."""
        flags = ["--url", f"{url},{swarm.nodes[0]['url']}", "--token", swarm.token]
        subprocess.run([BINARY, "backup", tmp_path / "site.backup", *flags], check=True)
        return any(request.startswith(b"POST /v1/backups ") for request in requests)

    with run_server(Handler) as url:
        assert any(run_backup(url) for _ in range(40))
