"""A damaged disk, a taken port or a partition of one node does not mislead the others."""

import contextlib
import ctypes
import json
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault_swarm import get_node_flag
from support import wait_until

PAGE_BYTES = 4096
CLONE_NEWNS = 0x20000


def list_members(swarm, node):
    status, body = swarm.send_request("GET", "/v1/members", node=node)
    return body["members"] if status == 200 else []


def find_log(node):
    (path,) = Path(get_node_flag(node, "--data-dir")).glob("*.log-0")
    return path


def erase_first_log_page(node):
    with find_log(node).open("r+b") as file:
        file.write(bytes(PAGE_BYTES))


def test_cells_stay_available_after_damage_to_one_log_page_on_a_majority(start_swarm):
    swarm = start_swarm()
    swarm.call_method("recorder/a", "record", 1)
    expected_ids = [member["replica_id"] for member in list_members(swarm, None)]
    running, stopped = swarm.nodes[:3], swarm.nodes[2:]
    for node in running:
        erase_first_log_page(node)
    wait_until(lambda: all(any(find_log(node).read_bytes()[:PAGE_BYTES]) for node in running))
    for node in running:
        wait_until(lambda node=node: swarm.send_request("GET", "/readyz", node=node)[0] == 200)
    swarm.select_node(running[0]).call_method("recorder/a", "record", 2)

    swarm.kill_nodes(stopped)
    for node in stopped:
        erase_first_log_page(node)
    swarm.restart_nodes(stopped)
    wait_until(lambda: swarm.send_request("POST", "/v1/cells/recorder/a/list") == (200, [1, 2]))
    assert [member["replica_id"] for member in list_members(swarm, None)] == expected_ids


@contextlib.contextmanager
def mount_small_disk(directory):
    """Moves the files of `directory` to a tmpfs, which only this thread and new processes see."""
    contents = {path: path.read_bytes() for path in directory.iterdir()}
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    subprocess.check_call(["mount", "--make-rprivate", "/"])
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", directory])
    try:
        for path, content in contents.items():
            path.write_bytes(content)
        yield
    finally:
        subprocess.check_call(["umount", "--lazy", directory])


def test_full_disk_drops_retired_files_once_their_cells_have_a_majority(start_swarm):
    swarm = start_swarm()
    swarm.deploy_source(
        "note", 'export default { put(cell, text) { cell.state.put("a", text); } };'
    )
    for index in range(60):
        swarm.call_method("note/a", "put", f"{index:02}" * 20_000)
    swarm.call_method("recorder/a", "record", 1)
    node, stopped = swarm.nodes[0], swarm.nodes[1:3]
    retired_log, log_path = find_log(node), swarm.directory / f"{node['name']}.log"
    directory = retired_log.parent
    swarm.kill_nodes([node, *stopped])
    with mount_small_disk(directory):
        node["command"] += ["--copied-data", "retire"]
        swarm.restart_nodes([node])
        wait_until(lambda: swarm.send_request("GET", "/healthz", node=node)[0] == 200)
        with contextlib.suppress(OSError):
            (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).total))
        wait_until(lambda: "keeping the files of retired" in log_path.read_text())
        assert retired_log.exists()

        swarm.restart_nodes(stopped)
        wait_until(lambda: not retired_log.exists())
        request = json.dumps({"nodes": [node["name"] for node in stopped]})
        wait_until(
            lambda: (
                swarm.send_request("POST", "/v1/stop-check", request)[1].get("blocking_cell_count")
                == 0
            )
        )
        swarm.kill_nodes(stopped)
        wait_until(lambda: swarm.send_request("POST", "/v1/cells/recorder/a/list") == (200, [1]))


def test_full_disk_drops_the_retired_files_that_no_unavailable_cell_needs(start_swarm):
    swarm = start_swarm()
    swarm.call_method("recorder/a", "record", 1)
    node = swarm.list_replicas("recorder/a")[0]
    needed_log = find_log(node)
    directory = needed_log.parent
    swarm.kill_nodes(swarm.nodes)

    def start_under_new_id():
        earlier_logs = set(directory.glob("*.log-0"))
        swarm.restart_nodes([node])
        wait_until(lambda: swarm.send_request("GET", "/healthz", node=node)[0] == 200)
        (log,) = set(directory.glob("*.log-0")) - earlier_logs
        return log

    with mount_small_disk(directory):
        node["command"] += ["--copied-data", "retire"]
        unneeded_log = start_under_new_id()
        swarm.kill_nodes([node])
        shutil.move(shutil.copy(directory / "identity", directory / "copy"), directory / "identity")
        start_under_new_id()
        with contextlib.suppress(OSError):
            (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).total))
        # The return of a peer makes the node write its member table.
        swarm.restart_nodes(swarm.list_other_nodes([node])[:1])
        wait_until(lambda: not unneeded_log.exists())
        assert needed_log.exists()


def test_refused_concurrent_decommissions_return_their_nodes_to_service(start_swarm):
    swarm = start_swarm(node_count=6)
    with ThreadPoolExecutor() as executor:
        commands = [
            executor.submit(
                swarm.select_node(node).run_command, "decommission --wait-timeout 30", node["name"]
            )
            for node in swarm.nodes[:4]
        ]
    assert sum(command.exception() is None for command in commands) <= 1

    def count_active_members(node):
        return sum(member["status"] == "alive" for member in list_members(swarm, node))

    wait_until(lambda: all(count_active_members(node) >= 5 for node in swarm.nodes[4:]))


def test_stop_check_permits_no_stop_in_a_minority(swarm):
    minority = swarm.nodes[:2]
    with swarm.isolate_nodes(minority):
        wait_until(
            lambda: (
                sum(member["status"] == "down" for member in list_members(swarm, minority[0])) == 5
            )
        )
        for node in swarm.nodes:
            request = json.dumps({"nodes": [node["name"]]})
            status, check = swarm.send_request("POST", "/v1/stop-check", request, node=minority[0])
            assert status == 503 or check["blocking_cell_count"] > 0


def test_node_whose_mqtt_port_is_taken_is_reported_and_holds_no_floating_address(start_swarm):
    swarm = start_swarm()
    node = swarm.nodes[0]
    swarm.kill_nodes([node])
    command, port = node["command"], get_node_flag(node, "--http").split(":")[1]
    command[command.index("--http") + 1] = f"0.0.0.0:{port}"
    del command[(index := command.index("--mqtt")) : index + 2]
    with socket.create_server(("0.0.0.0", 1883)):
        swarm.restart_nodes([node])
        wait_until(
            lambda: (
                "mqtt_disabled"
                in [finding["code"] for finding in swarm.read_json("/v1/status")["findings"]]
            )
        )
        wait_until(lambda: "serves no MQTT" in str(swarm.read_json("/v1/status")["nodes"][0]))
