"""Resumes a session that the release in CELLSWARM_PREVIOUS_BINARY stored."""

import os

import dev_cluster
import pytest
from raw_client import RawClient
from support import ONE_SHOT, Swarm, run_swarm, wait_until


@pytest.mark.parametrize("cell_level", ["a", "+"])
def test_delivers_the_queued_commands_of_an_older_session_once(tmp_path, monkeypatch, cell_level):
    if not (previous_binary := os.environ.get("CELLSWARM_PREVIOUS_BINARY")):
        pytest.skip("CELLSWARM_PREVIOUS_BINARY is not set")

    def connect_client():
        client = RawClient(swarm.get_port(0))
        client.open_session(swarm.token, "valve")
        return client

    monkeypatch.setattr(dev_cluster, "BINARY", previous_binary)
    with run_swarm(tmp_path) as swarm:
        client = connect_client()
        client.add_subscription(f"cells/recorder/{cell_level}/events/#", 2)
        swarm.emit_events("a", ("dose", 1, ONE_SHOT))
        assert client.receive_payloads_until("1") == ["1"]
        swarm.emit_events("a", ("dose", 2, ONE_SHOT), ("level", 70))
        assert [client.receive_publish().payload for _ in range(2)] == ["2", "70"]
        client.close_socket()
        wait_until(lambda: swarm.read_metric("connections") == 0)
        swarm.emit_events("a", ("dose", 3, ONE_SHOT))
    monkeypatch.undo()
    with dev_cluster.run_dev_cluster(tmp_path) as cluster:
        swarm = Swarm(cluster)
        payloads = connect_client().receive_payloads_until("3", "70")
        assert [payload for payload in payloads if payload != "70"] == ["2", "3"]
