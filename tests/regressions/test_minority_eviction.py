"""The small side of a partition must stay isolated, however long the partition lasts."""

import time

import pytest
from support import wait_until

DISCONNECT_TIMEOUT_SECONDS = 30


def is_disconnected(client):
    client.socket.settimeout(DISCONNECT_TIMEOUT_SECONDS)
    try:
        while client.receive_packet():
            pass
    except TimeoutError:
        return False
    except ConnectionError:
        pass
    return True


@pytest.fixture
def swarm(start_swarm):
    return start_swarm("--grace-period-seconds=1", node_count=7)


def test_a_minority_disconnects_its_clients_after_six_grace_periods(swarm, connect_raw):
    swarm.emit_events("a", ("pump", {"on": True}))
    minority = swarm.nodes[:2]

    def list_statuses():
        members = swarm.send_request("GET", "/v1/members", node=minority[0])[1]["members"]
        return [member["status"] for member in members]

    with swarm.isolate_nodes(minority):
        wait_until(lambda: list_statuses().count("alive") == 2)
        time.sleep(8)
        relay = connect_raw("relay", is_clean=True)
        relay.send_subscribe(["cmnd/a/POWER"], 1)
        assert is_disconnected(relay), f"the relay stays; members: {list_statuses()}"
