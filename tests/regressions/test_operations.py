"""`restore` and `reboot` stay correct when they are interrupted or their nodes fail."""

import contextlib
import select
import socket
import socketserver
import subprocess
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from dev_cluster import BINARY
from known_issues import check_known_issue, known_issue
from support import wait_until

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


@contextlib.contextmanager
def spawn_command(swarm, command, *arguments):
    flags = ["--url", swarm.nodes[2]["url"], "--token", swarm.token]
    with subprocess.Popen([BINARY, command, *flags, *arguments]) as process:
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

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}", is_truncated.is_set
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

    swarm.kill_nodes([fourth, fifth])
    wait_until(lambda: get_status(fourth) == get_status(fifth) == "down")
    names = f"{first['name']},{second['name']}"
    with spawn_command(swarm, "reboot", "--nodes", names, "--", "touch", f"{tmp_path}/{{name}}"):
        wait_until(lambda: get_activity(swarm, first).get("hosted_cell_count") == 0)
        # Longer than the longest interval between the polls of the drain.
        time.sleep(5.5)
        swarm.kill_nodes([first])
        swarm.restart_nodes([first])
        wait_until(lambda: get_activity(swarm, first).get("boot_count") == 2)
        swarm.restart_nodes([fourth])
        wait_until((tmp_path / first["name"]).exists)
        time.sleep(5)
        assert not (tmp_path / second["name"]).exists()
        assert get_status(first) == "draining"
        swarm.kill_nodes([first])
        swarm.restart_nodes([first])
        wait_until((tmp_path / second["name"]).exists)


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


@known_issue("`reboot --expect-version` cannot tell two builds of one release apart")
def test_known_issue_nodes_of_two_builds_report_different_versions(start_swarm, tmp_path):
    swarm, other_binary = start_swarm(), tmp_path / "cellswarm"
    other_binary.write_bytes(Path(BINARY).read_bytes() + b"another build")
    other_binary.chmod(0o700)
    first, second = swarm.nodes[:2]
    swarm.kill_nodes([first])
    first["command"][0] = str(other_binary)
    swarm.restart_nodes([first])
    wait_until(lambda: get_activity(swarm, first).get("boot_count") == 2)
    wait_until(lambda: get_activity(swarm, second))
    versions = [get_activity(swarm, node)["software_version"] for node in (first, second)]
    check_known_issue(versions[0] != versions[1], f"both builds report {versions[0]}")
