"""A write whose timeout passes in a paused node's socket must not undo a later one."""

import contextlib
import http.client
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
