import pytest
from raw_client import PUBACK, PUBCOMP, PUBREC, PUBREL, RawClient, encode_connect
from support import pause_nodes, wait_until


def test_fences_the_connection_on_a_paused_node(swarm, connect_device, name):
    old_relay = connect_device(client_id=name)
    old_relay.add_subscription(f"cmnd/{name}/POWER")
    swarm.emit_events(name, ("pump", {"on": False}))
    assert old_relay.receive_payloads(1) == ["OFF"]
    with pause_nodes(swarm.nodes[:1]):
        swarm.emit_events(name, ("pump", {"on": True}))
        swarm.emit_events(name, ("pump", {"on": False}))
        new_relay = connect_device(node_index=1, client_id=name)
        new_relay.add_subscription(f"cmnd/{name}/POWER")
        assert new_relay.receive_payloads(1) == ["OFF"]
    assert old_relay.wait_for_disconnection() == "Session taken over"
    late_payloads = old_relay.receive_payloads(old_relay.callbacks["message"].qsize())
    assert late_payloads in ([], ["ON"], ["OFF"], ["ON", "OFF"])
    swarm.emit_events(name, ("pump", {"on": True}))
    assert new_relay.receive_payloads(1) == ["ON"]


@pytest.mark.parametrize("node_index", [0, 1])
def test_closes_the_previous_connection_of_a_client(swarm, connect_device, name, node_index):
    swarm.emit_events(name, ("pump", {"on": False}))
    relays = []
    for index in [0, node_index]:
        relays.append(connect_device(index, client_id=name))
        relays[-1].add_subscription(f"cmnd/{name}/POWER")
        assert relays[-1].receive_payloads(1) == ["OFF"]
    assert relays[0].wait_for_disconnection() == "Session taken over"
    assert relays[0].callbacks["message"].empty()


def test_disconnects_without_acknowledgement_when_no_majority_answers(swarm, connect_device, name):
    sensor, relay = connect_device(), connect_device()
    assert sensor.publish_message(f"{name}/sensor/ph/state", "1") == "Success"
    relay.add_subscription(f"cmnd/{name}/POWER")
    with pause_nodes(swarm.nodes[2:]):
        sensor.client.publish(f"{name}/sensor/ph/state", "2", qos=1)
        sensor.client.publish(f"{name}/sensor/ph/state", "3", qos=1)
        assert sensor.wait_for_disconnection() == "Server busy"
        assert relay.wait_for_disconnection() == "Server busy"
    assert sensor.callbacks["publish"].empty()
    assert swarm.list_records(name) in ([1], [1, 2], [1, 2, 3])


def test_ignores_a_connection_that_was_abandoned_at_a_paused_node(swarm, connect_raw, name):
    topic, refused_count = f"{name}/sensor/ph/state", swarm.read_metric("refused_connections_total")
    with pause_nodes(swarm.nodes[:1]):
        old_client = RawClient(swarm.get_port(0))
        old_client.send_bytes(encode_connect(swarm.token, name))
        old_client.send_publish(topic, 1)
        old_client.close_socket()
        client = connect_raw(name, node_index=1)
    wait_until(lambda: swarm.read_metric("refused_connections_total") > refused_count)
    client.send_publish(topic, 2, qos=1)
    client.expect_acknowledgement(PUBACK)
    assert swarm.list_records(name) == [2]


def test_ignores_a_publish_that_is_resent_instead_of_an_unanswered_pubrel(swarm, connect_raw, name):
    """paho 2.1 does this after a failed attempt to reconnect."""
    topic, client = f"{name}/sensor/ph/state", connect_raw(name)
    client.send_publish(topic, 7, qos=2)
    client.expect_acknowledgement(PUBREC)
    with pause_nodes(swarm.nodes[:1]):
        client.send_acknowledgement(PUBREL)
        client.close_socket()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    client = connect_raw(name, node_index=1)
    for expected in [[7], [7, 7]]:
        client.send_publish(topic, 7, qos=2)
        client.expect_acknowledgement(PUBREC)
        client.send_acknowledgement(PUBREL)
        client.expect_acknowledgement(PUBCOMP)
        assert swarm.list_records(name) == expected
