"""A damaged disk, a taken port or a partition of one node does not mislead the others."""

import json
import socket
from pathlib import Path

from fault_swarm import get_node_flag
from support import wait_until

PAGE_BYTES = 4096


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
