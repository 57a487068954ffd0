"""The backlog of a connected client while its filters or routes change."""

import time

import pytest
from raw_client import PUBREC, encode_packet, encode_strings
from support import ONE_SHOT
from test_delivery import UNSUBACK, UNSUBSCRIBE, emit_doses, receive_commands, swarm

__all__ = ["swarm"]


@pytest.mark.parametrize("is_added", [False, True], ids=["removed", "added"])
def test_keeps_the_burst_of_a_pattern_when_a_filter_changes(swarm, connect_raw, name, is_added):
    pattern, own, other = [f"cells/recorder/{cell}/events/{name}" for cell in ["+", name, "other"]]
    client = connect_raw(name)
    for topic_filter in [pattern, other]:
        client.add_subscription(topic_filter, 2)
    swarm.emit_events(name, (name, -1, ONE_SHOT))
    assert client.receive_payloads_until("-1") == ["-1"]
    for first in range(0, 400, 100):
        swarm.emit_events(name, *[(name, first + dose, ONE_SHOT) for dose in range(100)])
    payloads = receive_commands(client, 20)
    if is_added:
        client.send_subscribe([own], 2)
    else:
        client.send_bytes(encode_packet(UNSUBSCRIBE, b"\0\1" + encode_strings(other)))
    assert payloads + receive_commands(client, 380) == [str(dose) for dose in range(400)]


def test_sends_no_command_after_a_later_value_when_a_route_is_reverted(swarm, connect_raw, name):
    def set_route(cell):
        route = f"{name} --topic {name}/{cell}/{{event}} --cell recorder/{cell}"
        swarm.run_command(f"route add {route} --event {name}-{{event}}")

    set_route("{id}")
    client = connect_raw(name)
    client.add_subscription(f"{name}/#", 2)
    emit_doses(swarm, name, *range(20))
    client.reader.peek()
    set_route(name)
    swarm.emit_events(name, (f"{name}-stop", 20))
    client.receive_payloads_until("20")
    set_route("{id}")
    emit_doses(swarm, name, 21)
    assert set(client.receive_payloads_until("21")) <= {"20", "21"}


@pytest.mark.parametrize("is_pattern", [False, True], ids=["one_cell", "pattern"])
def test_repeats_no_command_after_a_filter_rises_from_qos_0_in_two_steps(
    swarm, connect_raw, name, is_pattern
):
    topic_filter = f"cells/recorder/{'+' if is_pattern else name}/events/{name}-dose"
    client = connect_raw(name)
    for qos in [2, 0]:
        client.add_subscription(topic_filter, qos)
        emit_doses(swarm, name, qos)
        assert client.receive_payloads_until(str(qos)) == [str(qos)]
    for qos in [1, 2]:
        client.add_subscription(topic_filter, qos)
    client = connect_raw(name, 1)
    emit_doses(swarm, name, 3)
    assert client.receive_payloads_until("3") == ["3"]


def test_releases_no_cancelled_command_after_its_filter_is_removed(swarm, connect_raw, name):
    client = connect_raw(name)
    client.add_subscription(f"valve/{name}", 2)
    client.add_subscription(f"cells/recorder/{name}/events/level", 2)
    swarm.emit_events(name, ("open", 1, ONE_SHOT))
    dose = client.receive_publish()
    client.send_bytes(encode_packet(UNSUBSCRIBE, b"\0\1" + encode_strings(f"valve/{name}")))
    client.expect_acknowledgement(UNSUBACK)
    swarm.emit_events(name, ("close", 2), ("level", 3))
    # A value cancels a command that is over 1 s old.
    time.sleep(1.1)
    client.send_acknowledgement(PUBREC, dose.packet_id)
    assert client.receive_publish().payload == "3"
    assert swarm.count_drops(name) == {"superseded": 1}
