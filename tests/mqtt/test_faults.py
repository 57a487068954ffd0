import contextlib
import os
import signal

import pytest


@contextlib.contextmanager
def pause_nodes(nodes):
    try:
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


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
    assert old_relay.callbacks["message"].empty()
    swarm.emit_events(name, ("pump", {"on": True}))
    assert new_relay.receive_payloads(1) == ["ON"]


@pytest.mark.parametrize("node_index", [0, 1])
def test_repeats_the_command_at_the_committed_cursor(swarm, connect_device, name, node_index):
    swarm.emit_events(name, ("pump", {"on": False}))
    relays = []
    for index in [0, node_index]:
        relays.append(connect_device(index, client_id=name))
        relays[-1].add_subscription(f"cmnd/{name}/POWER")
        assert relays[-1].receive_payloads(1) == ["OFF"]
    relays[1].close_connection()
    swarm.emit_events(name, ("pump", {"on": True}))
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
    assert swarm.list_records(name) in ([1], [1, 2])
