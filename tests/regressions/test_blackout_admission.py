"""The MQTT connections that a node accepts after a blackout, while many members are still down."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from fault_swarm import get_node_flag
from known_issues import check_known_issue, known_issue
from raw_client import CONNACK, RawClient, encode_connect
from support import wait_until

# A node ignores up to four missing members.
NODE_COUNT, MISSING_COUNT = 12, 5
# Above the 48 + 2 * 60 connections that a node may take in its first minute.
DEVICE_COUNT = 200
SERVER_UNAVAILABLE = 3


@pytest.fixture
def swarm(start_swarm):
    return start_swarm(node_count=NODE_COUNT)


def count_refusals_after_blackout(swarm):
    swarm.kill_nodes(swarm.nodes)
    swarm.restart_nodes(swarm.nodes[MISSING_COUNT:])
    wait_until(lambda: swarm.send_request("GET", "/v1/members")[0] == 200)
    clients = []

    def connect_device(index):
        clients.append(client := RawClient(swarm.get_port(NODE_COUNT - 1)))
        client.send_bytes(encode_connect(swarm.token, "", is_clean=True))
        first_byte, (_, return_code) = client.receive_packet()
        assert first_byte == CONNACK and return_code in (0, SERVER_UNAVAILABLE), index
        return return_code

    try:
        with ThreadPoolExecutor(50) as executor:
            return_codes = list(executor.map(connect_device, range(DEVICE_COUNT)))
    finally:
        for client in clients:
            client.close_socket()
    assert 0 in return_codes
    return return_codes.count(SERVER_UNAVAILABLE)


def test_node_admits_as_many_devices_as_it_had_before_a_blackout(swarm, connect_raw):
    for _ in range(DEVICE_COUNT):
        connect_raw("", NODE_COUNT - 1, is_clean=True)
    path = Path(get_node_flag(swarm.nodes[-1], "--data-dir")) / "mqtt-connections.dat"
    # The node rounds the count up to a multiple of 16.
    wait_until(lambda: path.exists() and path.read_bytes().startswith(b"208"))
    assert count_refusals_after_blackout(swarm) == 0


@known_issue("a node refuses the devices of other nodes for up to a minute after a blackout")
def test_known_issue_idle_node_refuses_devices_after_a_blackout(swarm):
    refusal_count = count_refusals_after_blackout(swarm)
    check_known_issue(refusal_count == 0, f"{refusal_count} of {DEVICE_COUNT} devices were refused")
