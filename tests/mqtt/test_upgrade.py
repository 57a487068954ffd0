"""Resumes the sessions that earlier releases have stored."""

import os

import dev_cluster
import pytest
from known_issues import check_known_issue, known_issue
from raw_client import PUBREC, PUBREL, SUBACK, RawClient
from support import ONE_SHOT, Swarm, run_swarm, wait_until


@pytest.mark.parametrize("variable", ["CELLSWARM_PREVIOUS_BINARY", "CELLSWARM_0_5_0_BINARY"])
@pytest.mark.parametrize("cell_level", ["a", "+"])
def test_delivers_the_queued_commands_of_an_older_session_once(
    tmp_path, monkeypatch, variable, cell_level
):
    if not (previous_binary := os.environ.get(variable)):
        pytest.skip(f"{variable} is not set")

    def connect_clients():
        clients = {client_id: RawClient(swarm.get_port(0)) for client_id in qos_levels}
        for client_id, client in clients.items():
            client.open_session(swarm.token, client_id)
        return clients

    def close_clients():
        for client in clients.values():
            client.close_socket()
        wait_until(lambda: swarm.read_metric("connections") == 0)

    # Each client ID names the state of its second dose.
    qos_levels = {"unacknowledged": 1, "lost": 2, "held": 2, "released": 2, "finished": 2}
    monkeypatch.setattr(dev_cluster, "BINARY", previous_binary)
    with run_swarm(tmp_path) as swarm:
        swarm.emit_events("a", ("dose", "before the SUBSCRIBE", ONE_SHOT))
        clients = connect_clients()
        for client_id, client in clients.items():
            client.add_subscription(f"cells/recorder/{cell_level}/events/#", qos_levels[client_id])
        swarm.emit_events("a", ("dose", 1, ONE_SHOT))
        assert all(client.receive_payloads_until("1") == ["1"] for client in clients.values())
        swarm.emit_events("a", ("dose", 2, ONE_SHOT))
        assert clients["finished"].receive_payloads_until("2") == ["2"]
        packet_ids = {id: clients[id].receive_publish().packet_id for id in list(clients)[:4]}
        clients["released"].send_acknowledgement(PUBREC, packet_ids["released"])
        clients["released"].expect_acknowledgement(PUBREL, packet_ids["released"])
        close_clients()
        swarm.emit_events("a", ("level", 70), ("dose", 3, ONE_SHOT))
    monkeypatch.undo()
    with dev_cluster.run_dev_cluster(tmp_path) as cluster:
        swarm = Swarm(cluster)
        clients = connect_clients()
        for client_id, client in clients.items():
            held_ids = [packet_ids["held"]] if client_id == "held" else []
            resent = ["2"] if client_id in ["unacknowledged", "lost"] else []
            payloads = client.receive_payloads_until("3", unreleased_ids=held_ids)
            assert payloads == [*resent, "70", "3"], client_id
        close_clients()
        swarm.emit_events("a", ("dose", 4, ONE_SHOT))
        clients = connect_clients()
        assert all(client.receive_payloads_until("4") == ["70", "4"] for client in clients.values())
        assert swarm.count_drops("recorder") == {}
        close_clients()


def test_subscribes_while_an_exchange_of_an_older_session_is_open(tmp_path, monkeypatch):
    def connect_client():
        client = RawClient(swarm.get_port(0))
        client.open_session(swarm.token, "doser")
        return client

    if not (previous_binary := os.environ.get("CELLSWARM_0_5_0_BINARY")):
        pytest.skip("CELLSWARM_0_5_0_BINARY is not set")
    monkeypatch.setattr(dev_cluster, "BINARY", previous_binary)
    with run_swarm(tmp_path) as swarm:
        client = connect_client()
        client.add_subscription("valve/a", 2)
        swarm.emit_events("a", ("open", 1, ONE_SHOT))
        packet_id = client.receive_publish().packet_id
        client.close_socket()
    monkeypatch.undo()
    with dev_cluster.run_dev_cluster(tmp_path) as cluster:
        swarm = Swarm(cluster)
        client = connect_client()
        assert client.receive_publish().packet_id == packet_id
        client.send_subscribe(["cmnd/a/POWER"], 2)
        assert client.receive_packet()[0] == SUBACK
        client.send_acknowledgement(PUBREC, packet_id)
        swarm.emit_events("a", ("pump", {"on": False}))
        assert client.receive_payloads_until("OFF", unreleased_ids=[packet_id]) == ["OFF"]


@known_issue("a QoS 1 command that is in flight at the upgrade can follow a later event")
def test_known_issue_repeats_no_command_of_an_older_session_after_a_value(tmp_path, monkeypatch):
    def connect_client():
        client = RawClient(swarm.get_port(0))
        client.open_session(swarm.token, "doser")
        return client

    if not (previous_binary := os.environ.get("CELLSWARM_0_5_0_BINARY")):
        pytest.skip("CELLSWARM_0_5_0_BINARY is not set")
    monkeypatch.setattr(dev_cluster, "BINARY", previous_binary)
    with run_swarm(tmp_path) as swarm:
        client = connect_client()
        client.add_subscription("cells/recorder/a/events/#", 1)
        swarm.emit_events("a", ("dose", 1, ONE_SHOT), ("level", 70))
        # Without a PUBACK, the record is the same as after one that was not stored in time.
        assert [client.receive_publish().payload for _ in range(2)] == ["1", "70"]
        client.close_socket()
    monkeypatch.undo()
    with dev_cluster.run_dev_cluster(tmp_path) as cluster:
        swarm = Swarm(cluster)
        payloads = connect_client().receive_payloads_until("70")
        check_known_issue(payloads == ["70"], f"the resumed session got {payloads}")
