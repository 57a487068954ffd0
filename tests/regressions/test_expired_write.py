"""A write whose timeout passes in a paused node's socket must not undo a later one."""

import contextlib
import http.client
import socket
import time
from urllib.parse import urlsplit

from support import pause_nodes

TIMEOUT_SECONDS = 1


def expect_expiry_during_pause(swarm, paused_node, verb, path, body):
    headers = {
        "Authorization": f"Bearer {swarm.token}",
        "Cell-Timeout-Ms": str(1000 * TIMEOUT_SECONDS),
    }
    address = urlsplit(paused_node["url"]).netloc
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        with pause_nodes([paused_node]):
            connection.request(verb, path, body, headers)
            time.sleep(TIMEOUT_SECONDS + 0.2)
        response = connection.getresponse()
        assert (response.status, b"after its timeout" in response.read()) == (503, True)


def test_refuses_a_mode_change_that_expired_during_a_pause(swarm):
    paused_node, target_node = swarm.nodes[:2]
    path = f"/v1/members/{target_node['name']}/mode"
    expect_expiry_during_pause(swarm, paused_node, "PUT", path, '{"mode": "draining"}')
    members = swarm.select_node(target_node).read_json("/v1/members")["members"]
    assert "draining" not in [member["status"] for member in members]


def test_refuses_a_call_that_expired_during_a_pause(swarm):
    expect_expiry_during_pause(swarm, swarm.nodes[0], "POST", "/v1/cells/recorder/a/record", "7")
    assert swarm.list_records("a") == []


def encode_binary_call(cell, method, payload):
    """Each length must be below 128, and the timeout below 16,384 ms."""
    has_method_and_timeout, tag, prefix_length, timeout_ms = 0x03, 1, 0, 1000 * TIMEOUT_SECONDS
    frame = bytes([has_method_and_timeout, tag, prefix_length, len(cell), *cell, len(method)])
    frame += method + bytes([timeout_ms % 128 + 128, timeout_ms // 128]) + payload
    return bytes([len(frame)]) + frame


def test_refuses_a_binary_call_that_expired_during_a_pause(swarm):
    address = urlsplit(swarm.nodes[0]["url"])
    upgrade = (
        f"GET /v1/pipeline HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {swarm.token}\r\n"
        "Connection: upgrade\r\nUpgrade: cellswarm/1\r\n\r\n"
    )
    with socket.create_connection((address.hostname, address.port), timeout=60) as connection:
        connection.sendall(upgrade.encode())
        assert connection.recv(4096).startswith(b"HTTP/1.1 101")
        with pause_nodes(swarm.nodes[:1]):
            connection.sendall(encode_binary_call(b"recorder/binary", b"record", b"7"))
            time.sleep(TIMEOUT_SECONDS + 0.2)
        assert b"after its timeout" in connection.recv(4096)
    assert swarm.list_records("binary") == []
