"""`$share/GROUP/FILTER` makes a group one consumer of commands."""

import pytest
from raw_client import SUBACK
from support import ONE_SHOT, wait_until


def connect_members(connect_device, topic_filter):
    members = [connect_device(node_index) for node_index in range(2)]
    for member in members:
        assert member.add_subscription(topic_filter, 2) == "Granted QoS 2"
    return members


def receive_until_value(member, value):
    return list(iter(lambda: member.receive_message().payload.decode(), value))


@pytest.mark.parametrize("is_pattern", [False, True], ids=["one_cell", "pattern"])
def test_gives_each_command_to_one_member_and_each_value_to_all(
    swarm, connect_device, name, is_pattern
):
    topic_filter = f"cells/{'+' if is_pattern else 'recorder'}/{name}/events/#"
    members = connect_members(connect_device, f"$share/adapters/{topic_filter}")
    others = [connect_device(), connect_device()]
    for other, prefix in zip(others, ["", "$share/monitors/"], strict=True):
        other.add_subscription(prefix + topic_filter)
    doses = [str(dose) for dose in range(20)]
    swarm.emit_events(name, *[("dose", int(dose), ONE_SHOT) for dose in doses], ("stop", -1))
    histories = [receive_until_value(device, "-1") for device in members + others]
    assert sorted(histories[0] + histories[1], key=int) == doses
    assert histories[2:] == [doses, doses]
    assert swarm.count_drops(name) == {}


def test_continues_with_another_member_after_one_has_left(swarm, connect_device, name):
    members = connect_members(connect_device, f"$share/adapters/cells/recorder/{name}/events/#")
    swarm.emit_events(name, ("dose", 1, ONE_SHOT), ("stop", -1))
    histories = [receive_until_value(member, "-1") for member in members]
    members.pop(histories.index(["1"])).close_connection()
    swarm.emit_events(name, ("dose", 2, ONE_SHOT))
    assert members[0].receive_payloads(1) == ["2"]


def test_keeps_the_commands_of_a_persistent_member_for_the_next_one(swarm, connect_raw, name):
    topic_filter = f"$share/adapters/valve/{name}"
    swarm.emit_events(name, ("open", "before the SUBSCRIBE", ONE_SHOT))
    first = connect_raw(name)
    first.add_subscription(topic_filter, 1)
    first.close_socket()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    swarm.emit_events(name, ("open", 1, ONE_SHOT))
    second = connect_raw(f"{name}-spare", 1, is_clean=True)
    second.add_subscription(topic_filter, 1)
    assert second.receive_payloads_until("1") == ["1"]
    second.close_socket()
    wait_until(lambda: swarm.read_metric("connections", 1) == 0)
    swarm.emit_events(name, ("open", 2, ONE_SHOT))
    assert connect_raw(name).receive_payloads_until("2") == ["2"]


@pytest.mark.parametrize("text", ["$share/a", "$share/a/", "$share//b", "$share/+/b"])
def test_refuses_a_malformed_shared_subscription(connect_raw, name, text):
    client = connect_raw(name, is_clean=True)
    client.send_subscribe([text], 1)
    assert client.receive_packet() == (SUBACK, b"\xff\xff\x80")
