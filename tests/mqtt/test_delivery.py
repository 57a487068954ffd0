"""Where a filter's commands start, their order among values, and their packet IDs."""

import json

import paho.mqtt.client as mqtt
import pytest
from known_issues import check_known_issue, known_issue
from paho.mqtt.packettypes import PacketTypes
from raw_client import (
    PUBACK,
    PUBCOMP,
    PUBREC,
    PUBREL,
    SUBACK,
    RawClient,
    decode_publish,
    encode_packet,
    encode_strings,
)
from support import (
    ONE_SHOT,
    build_properties,
    run_swarm,
    wait_until,
)

BRIDGE_LEVEL = 0x84
UNSUBSCRIBE, UNSUBACK = 0xA2, 0xB0
for_each_filter = pytest.mark.parametrize("is_pattern", [False, True], ids=["one_cell", "pattern"])


@pytest.fixture(scope="module")
def swarm(tmp_path_factory):
    with run_swarm(tmp_path_factory.mktemp("cluster")) as swarm:
        yield swarm


def add_route(swarm, name, event, *flags):
    """Gives the event `name`-`event` of every recorder the topic `name`/CELL/`event`."""
    route = f"{name}-{event} --topic {name}/{{id}}/{event} --cell recorder/{{id}}"
    swarm.run_command(f"route add {route} --event {name}-{event}", *flags)


def emit_doses(swarm, name, *payloads):
    swarm.emit_events(name, *[(f"{name}-dose", payload, ONE_SHOT) for payload in payloads])


def disconnect_client(swarm, client, node_index=0):
    client.close_socket()
    wait_until(lambda: swarm.read_metric("connections", node_index) == 0)


@for_each_filter
@pytest.mark.parametrize("is_connected", [False, True], ids=["away", "connected"])
@pytest.mark.parametrize("has_other_route", [False, True], ids=["first_route", "second_route"])
def test_starts_the_commands_of_a_route_when_it_is_added(
    swarm, connect_raw, name, is_pattern, is_connected, has_other_route
):
    if has_other_route:
        add_route(swarm, name, "power")
    client = connect_raw(name)
    client.add_subscription(f"{name}/{'+' if is_pattern else name}/#", 2)
    if not is_connected:
        disconnect_client(swarm, client)
    emit_doses(swarm, name, "before the route")
    add_route(swarm, name, "dose")
    emit_doses(swarm, name, 1, 2)
    client = client if is_connected else connect_raw(name, 1)
    emit_doses(swarm, name, 3)
    assert client.receive_payloads_until("3") == ["1", "2", "3"]
    assert swarm.count_drops(name) == {}


@for_each_filter
def test_keeps_the_commands_of_a_route_that_is_changed_or_added_again(
    swarm, connect_raw, name, is_pattern
):
    add_route(swarm, name, "dose")
    client = connect_raw(name)
    client.add_subscription(f"{name}/{'+' if is_pattern else name}/#", 2)
    disconnect_client(swarm, client)
    emit_doses(swarm, name, 1)
    add_route(swarm, name, "dose", "--map", "0=zero")
    emit_doses(swarm, name, 2)
    swarm.run_command(f"route remove {name}-dose --force")
    emit_doses(swarm, name, "without a route")
    add_route(swarm, name, "dose")
    emit_doses(swarm, name, 3)
    assert connect_raw(name, 1).receive_payloads_until("3") == ["1", "2", "3"]


def test_follows_a_route_to_another_cell_and_reports_a_gap(swarm, connect_raw, name):
    route = f"route add {name} --topic {name}/dose --event dose --cell recorder/{name}"
    swarm.run_command(f"{route}-old")
    client = connect_raw(name)
    client.add_subscription(f"{name}/dose", 2)
    disconnect_client(swarm, client)
    for cell in ["old", "new"]:
        swarm.emit_events(f"{name}-{cell}", ("dose", cell, ONE_SHOT))
    swarm.run_command(f"{route}-new")
    swarm.emit_events(f"{name}-new", ("dose", 1, ONE_SHOT))
    assert connect_raw(name, 1).receive_payloads_until("1") == ["1"]
    wait_until(lambda: swarm.count_drops(name) == {"event_gap": 1})


def test_reports_a_gap_if_one_of_two_routes_of_a_cell_is_removed(swarm, connect_raw, name):
    for event in ["dose", "feed"]:
        add_route(swarm, name, event)
    client = connect_raw(name)
    client.add_subscription(f"{name}/{name}/#", 2)
    disconnect_client(swarm, client)
    swarm.emit_events(name, (f"{name}-feed", 0, ONE_SHOT))
    swarm.run_command(f"route remove {name}-feed --force")
    for payload in ["1", "2"]:
        emit_doses(swarm, name, int(payload))
        client = connect_raw(name)
        assert client.receive_payloads_until(payload) == [payload]
        wait_until(lambda: swarm.count_drops(name) == {"event_gap": 1})
        client.exchange_ping()
        disconnect_client(swarm, client)


@for_each_filter
def test_keeps_queued_commands_if_an_overlapping_route_is_added(
    swarm, connect_raw, name, is_pattern
):
    def add_overlapping_route(event, is_pattern):
        cell = "{id}" if is_pattern else name
        route = f"{name}-{event} --topic {name}/{cell}/{event} --cell recorder/{cell}"
        swarm.run_command(f"route add {route} --event {name}-{event}")

    add_overlapping_route("dose", is_pattern)
    client = connect_raw(name)
    client.add_subscription(f"{name}/#", 2)
    disconnect_client(swarm, client)
    emit_doses(swarm, name, 1)
    add_overlapping_route("light", not is_pattern)
    emit_doses(swarm, name, 2)
    assert connect_raw(name, 1).receive_payloads_until("2") == ["1", "2"]


@for_each_filter
def test_sends_no_replaced_value_at_a_second_subscription(swarm, connect_raw, name, is_pattern):
    prefix = f"cells/{'+' if is_pattern else 'recorder'}/{name}/events"
    client = connect_raw(name)
    for event in ["alarm", "power"]:
        client.add_subscription(f"{prefix}/{event}", 0)
    swarm.emit_events(name, ("power", 0))
    assert client.receive_publish().payload == "0"
    client.send_bytes(encode_packet(UNSUBSCRIBE, b"\0\1" + encode_strings(f"{prefix}/power")))
    client.expect_acknowledgement(UNSUBACK)
    swarm.emit_events(name, ("power", 1), ("power", 2))
    client.send_subscribe([f"{prefix}/power"], 0)
    packets = [client.receive_packet() for _ in range(2)]
    assert [decode_publish(*packet).payload for packet in packets if packet[0] != SUBACK] == ["2"]


def test_resumes_an_added_filter_without_earlier_commands(swarm, connect_raw, name):
    prefix = f"cells/recorder/+/events/{name}"
    client = connect_raw(name)
    client.add_subscription(f"{prefix}-power", 2)
    # The connection ends before it has read all of these cells.
    for index in range(200):
        swarm.emit_events(f"{name}-{index}", (f"{name}-dose", f"before {index}", ONE_SHOT))
    client.add_subscription(f"{prefix}-dose", 2)
    disconnect_client(swarm, client)
    for index in range(200):
        swarm.emit_events(f"{name}-{index}", (f"{name}-dose", index, ONE_SHOT))
    expected = [str(index) for index in range(200)]
    payloads = connect_raw(name, 1).receive_payloads_until(*expected)
    assert sorted(payloads) == sorted(expected)


@for_each_filter
def test_reports_a_command_that_expires_while_its_client_is_away(
    swarm, connect_raw, name, is_pattern
):
    client = connect_raw(name)
    client.add_subscription(f"cells/recorder/{'+' if is_pattern else name}/events/{name}-dose", 2)
    disconnect_client(swarm, client)
    swarm.emit_events(name, (f"{name}-dose", 0, {**ONE_SHOT, "expiresInMs": 1}))
    for payload in ["1", "2"]:
        emit_doses(swarm, name, int(payload))
        client = connect_raw(name)
        assert client.receive_payloads_until(payload) == [payload]
        client.exchange_ping()
        disconnect_client(swarm, client)
        assert swarm.count_drops(name) == {"expired": 1}


def test_holds_a_value_behind_a_command_until_its_late_pubrec(swarm, connect_raw, name):
    client = connect_raw(name)
    client.add_subscription(f"cells/recorder/{name}/events/#", 2)
    expiring = {**ONE_SHOT, "expiresInMs": 2000}
    swarm.emit_events(name, ("dose", 1, ONE_SHOT), ("delay", 0, expiring), ("valve", 2))
    dose, _ = client.receive_publish(), client.receive_publish()
    wait_until(lambda: swarm.count_drops(name) == {"expired": 1})
    client.send_acknowledgement(PUBREC, dose.packet_id)
    client.expect_acknowledgement(PUBREL, dose.packet_id)
    assert client.receive_publish().payload == "2"


def test_resends_an_unanswered_command_that_a_value_waits_for_after_a_disconnection(
    swarm, connect_raw, name
):
    client = connect_raw(name)
    client.add_subscription(f"cells/recorder/{name}/events/#", 2)
    swarm.emit_events(name, ("dose", 1, ONE_SHOT), ("valve", 2))
    assert client.receive_publish().payload == "1"
    assert client.receive_packet() is None
    assert connect_raw(name).receive_payloads_until("2") == ["1", "2"]


@for_each_filter
def test_resends_a_command_after_the_earlier_values_of_its_cell(
    swarm, connect_raw, name, is_pattern
):
    for event in ["tank", "dose", "level"]:
        add_route(swarm, name, event)
    client = connect_raw(name)
    client.add_subscription(f"{name}/{'+' if is_pattern else name}/#", 2)
    swarm.emit_events(name, (f"{name}-tank", 1), (f"{name}-dose", 2, ONE_SHOT))
    assert [client.receive_publish().payload for _ in range(2)] == ["1", "2"]
    swarm.emit_events(name, (f"{name}-level", 3))
    assert connect_raw(name, 1).receive_payloads_until("3") == ["1", "2", "3"]


@for_each_filter
@pytest.mark.parametrize("options", [{}, ONE_SHOT], ids=["value", "command"])
def test_keeps_the_order_of_a_cell_that_two_filters_share(
    swarm, connect_raw, name, is_pattern, options
):
    client = connect_raw(name)
    stop_cells = f"+/{name}" if is_pattern else f"recorder/{name}"
    client.add_subscription(f"cells/{stop_cells}/events/stop", 2)
    client.add_subscription(f"cells/recorder/+/events/{name}-dose", 2)
    disconnect_client(swarm, client)
    swarm.emit_events(name, (f"{name}-dose", 1, ONE_SHOT), ("stop", 2, options))
    client = connect_raw(name, 1)
    assert client.receive_payloads_until("1", "2") == ["1", "2"]
    emit_doses(swarm, name, 3)
    assert client.receive_payloads_until("3") == ["3"]


def test_resends_no_command_whose_route_has_moved_to_another_cell(swarm, connect_raw, name):
    route = f"route add {name} --topic {name}/dose --event dose --cell recorder/{name}"
    swarm.run_command(f"{route}-old")
    client = connect_raw(name)
    client.add_subscription(f"{name}/dose", 2)
    swarm.emit_events(f"{name}-old", ("dose", 1, ONE_SHOT))
    assert client.receive_publish().payload == "1"
    disconnect_client(swarm, client)
    swarm.emit_events(f"{name}-old", ("dose", "stop"))
    swarm.run_command(f"{route}-new")
    client = connect_raw(name, 1)
    wait_until(lambda: swarm.count_drops(name) == {"event_gap": 1})
    swarm.emit_events(f"{name}-new", ("dose", 2, ONE_SHOT))
    assert client.receive_payloads_until("2") == ["2"]


def test_a_new_wildcard_filter_gets_the_command_of_a_publish_before_its_suback(
    swarm, connect_raw, name
):
    client = connect_raw(name, is_clean=True)
    client.send_subscribe([f"cells/+/{name}/events/dose"], 1)
    client.send_publish(f"cells/recorder/{name}/emit", json.dumps([["dose", 1, ONE_SHOT]]))
    assert client.receive_packet()[0] == SUBACK
    assert client.receive_publish().payload == "1"


def test_deletes_a_replaced_value_at_an_mqtt_5_bridge(swarm, connect_device, name):
    bridge = connect_device()
    options = mqtt.SubscribeOptions(qos=1, noLocal=True, retainAsPublished=True)
    bridge.client.subscribe(f"valve/{name}", options=options)
    swarm.emit_events(name, ("open", "ON"))
    assert bridge.receive_message().payload == b"ON"
    swarm.emit_events(name, ("open", "PULSE", ONE_SHOT))
    messages = [bridge.receive_message() for _ in range(2)]
    assert [(item.payload, item.retain) for item in messages] == [(b"", True), (b"PULSE", False)]


@pytest.mark.parametrize("type_filter", ["recorder", "+"])
def test_deletes_the_value_of_a_deleted_cell_at_a_bridge(swarm, connect_raw, name, type_filter):
    bridge, relay = connect_raw(name, level=BRIDGE_LEVEL), connect_raw(f"{name}-relay")
    for client in [bridge, relay]:
        client.add_subscription(f"cells/{type_filter}/{name}/events/#", 1)
    for value in ["1", "2"]:
        swarm.emit_events(name, ("light", int(value)))
        assert receive_retained_payload(bridge) == value
        swarm.run_command(f"cell delete recorder/{name}")
        assert receive_retained_payload(bridge) == ""
    swarm.emit_events(name, ("fan", 3))
    assert bridge.receive_payloads_until("3") == ["3"]
    assert relay.receive_payloads_until("3") == ["1", "2", "3"]
    assert swarm.count_drops(name) == {}


@pytest.mark.parametrize("reason", ["expired", "missing_field"])
def test_deletes_a_value_at_a_bridge_if_its_replacement_is_discarded(
    swarm, connect_raw, name, reason
):
    swarm.run_command(
        f"route add {name} --topic {name} --cell recorder/{name} --event light --field /on"
    )
    bridge = connect_raw(name, level=BRIDGE_LEVEL)
    bridge.add_subscription(f"cells/recorder/{name}/events/dose", 2)
    bridge.add_subscription(name, 1)
    swarm.emit_events(name, ("light", {"on": 1}))
    assert receive_retained_payload(bridge) == "1"
    # Without its PUBREC, the dose delays the later events of its cell.
    swarm.emit_events(name, ("dose", 5, ONE_SHOT))
    assert bridge.receive_publish().payload == "5"
    payload, options = ({"on": 0}, {"expiresInMs": 500}) if reason == "expired" else ({}, {})
    swarm.emit_events(name, ("light", payload, options))
    assert receive_retained_payload(bridge) == ""
    swarm.run_command("route remove", name)


def receive_retained_payload(client):
    first_byte, body = client.receive_packet()
    assert first_byte & 1, body
    return decode_publish(first_byte, body).payload


@pytest.mark.parametrize("qos", [0, 1])
def test_deletes_a_value_whose_cell_was_deleted_while_its_bridge_was_away(
    swarm, connect_raw, name, qos
):
    bridge = connect_raw(name, level=BRIDGE_LEVEL)
    bridge.add_subscription(f"cells/+/{name}/events/#", qos)
    swarm.emit_events(name, ("light", 1))
    assert bridge.receive_payloads_until("1") == ["1"]
    disconnect_client(swarm, bridge)
    swarm.run_command(f"cell delete recorder/{name}")

    assert receive_retained_payload(connect_raw(name, level=BRIDGE_LEVEL)) == ""


@pytest.mark.parametrize("is_connected", [False, True], ids=["away", "connected"])
@pytest.mark.parametrize("event", ["level", "#"])
def test_reports_no_gap_for_a_delivered_value_of_a_deleted_cell(
    swarm, connect_raw, name, is_connected, event
):
    client = connect_raw(name)
    client.add_subscription(f"cells/+/{name}/events/{event}", 1)
    swarm.emit_events(name, ("level", 1), ("other", 0))
    client.receive_payloads_until("1" if event == "level" else "0")
    if not is_connected:
        disconnect_client(swarm, client)
    swarm.run_command(f"cell delete recorder/{name}")
    disconnect_client(swarm, client)
    swarm.emit_events(name, ("level", 2))
    assert connect_raw(name).receive_payloads_until("2") == ["2"]
    assert swarm.count_drops(name) == {}


@pytest.mark.parametrize("options", [{}, ONE_SHOT], ids=["value", "command"])
def test_reports_a_gap_only_for_a_missed_command_of_a_deleted_cell(
    swarm, connect_raw, name, options
):
    client = connect_raw(name)
    client.add_subscription(f"cells/+/{name}/events/#", 1)
    swarm.emit_events(name, ("alarm", 1, options))
    assert client.receive_payloads_until("1") == ["1"]
    disconnect_client(swarm, client)
    swarm.emit_events(name, ("alarm", "missed", options))
    swarm.run_command(f"cell delete recorder/{name}")
    swarm.emit_events(name, ("level", 2))
    assert connect_raw(name).receive_payloads_until("2") == ["2"]
    assert swarm.count_drops(name) == ({"event_gap": 1} if options == ONE_SHOT else {})


def test_does_not_flag_the_fallback_of_a_replayed_value_as_retained(swarm, connect_raw, name):
    client = connect_raw(name)
    swarm.emit_events(name, ("pump", 1, {"expiresInMs": 3000, "fallback": 0}))
    client.add_subscription(f"cells/recorder/{name}/events/pump", 0)
    packets = [client.receive_packet() for _ in range(2)]
    assert [decode_publish(*packet).payload for packet in packets] == ["1", "0"]
    assert [first_byte & 1 for first_byte, _ in packets] == [1, 0]


@for_each_filter
def test_reports_each_command_of_a_slow_client_whose_route_is_removed(
    swarm, connect_raw, name, is_pattern
):
    add_route(swarm, name, "dose")
    client = connect_raw(name)
    client.add_subscription(f"{name}/{'+' if is_pattern else name}/#", 2)
    emit_doses(swarm, name, *range(20))
    for dose in [client.receive_publish() for _ in range(16)][:4]:
        client.send_acknowledgement(PUBREC, dose.packet_id)
    assert [client.receive_packet()[0] for _ in range(4)] == [PUBREL] * 4
    swarm.run_command(f"route remove {name}-dose --force")
    wait_until(lambda: swarm.count_drops(name) == {"event_gap": 16})
    emit_doses(swarm, name, "without a route")
    add_route(swarm, name, "dose")
    disconnect_client(swarm, client)
    emit_doses(swarm, name, 20)
    assert connect_raw(name).receive_payloads_until("20") == ["20"]
    assert swarm.count_drops(name) == {"event_gap": 16}


@for_each_filter
def test_removes_a_route_without_force_only_while_no_command_waits(
    swarm, connect_raw, name, is_pattern
):
    add_route(swarm, name, "dose")
    emit_doses(swarm, name, "before the SUBSCRIBE")
    client = connect_raw(name)
    client.add_subscription(f"{name}/{'+' if is_pattern else name}/#", 1)
    disconnect_client(swarm, client)
    emit_doses(swarm, name, 1, 2)
    with pytest.raises(RuntimeError, match=f"2 on {name}/{name}/dose; .* use --force"):
        swarm.run_command(f"route remove {name}-dose")
    client = connect_raw(name)
    assert client.receive_payloads_until("2") == ["1", "2"]
    disconnect_client(swarm, client)
    swarm.run_command(f"route remove {name}-dose")


@pytest.mark.parametrize(("qos", "expected_count"), [(1, 1), (2, 3)])
def test_a_command_takes_one_write_at_qos_1_and_three_at_qos_2(tmp_path, qos, expected_count):
    def read_version():
        return swarm.read_json("/v1/cells/recorder/a/version")["version"]

    with run_swarm(tmp_path) as swarm:
        swarm.emit_events("a", ("level", 0))
        # A disconnection repeats a write whose reply is in flight. The node that reads the version
        # gets that reply first.
        client = RawClient(swarm.get_port(-1))
        client.open_session(swarm.token, "valve")
        client.add_subscription("valve/a", qos)
        initial_version = read_version()
        for index in range(10):
            swarm.emit_events("a", ("open", index, ONE_SHOT))
            assert client.receive_payloads_until(str(index)) == [str(index)]
            version = initial_version + (index + 1) * (1 + expected_count)
            wait_until(lambda version=version: read_version() >= version)
        disconnect_client(swarm, client, node_index=-1)
        assert read_version() == version


def test_keeps_the_waiting_commands_of_a_pattern_when_a_filter_is_added(swarm, connect_raw, name):
    cells = [f"{name}-{index}" for index in range(500)]
    client = connect_raw(name)
    client.add_subscription(f"cells/recorder/+/events/{name}", 2)
    for index, cell in enumerate(cells):
        swarm.emit_events(cell, (name, index, ONE_SHOT))
    held_ids = [client.receive_publish().packet_id for _ in range(16)]
    client.send_subscribe([f"cells/recorder/{cell}/events/alarm" for cell in cells[::10]], 2)
    for index, cell in enumerate(cells[::10]):
        swarm.emit_events(cell, (name, 500 + index, ONE_SHOT))
    for packet_id in held_ids:
        client.send_acknowledgement(PUBREC, packet_id)
    assert len(set(receive_commands(client, 550 - 16))) == 550 - 16
    assert swarm.count_drops(name) == {}


def test_keeps_the_commands_of_a_pattern_when_a_filter_of_one_cell_is_removed(
    swarm, connect_raw, name
):
    cells = [f"{name}-{index}" for index in range(6)]
    filters = [f"cells/recorder/{cell}/events/{name}" for cell in cells]
    client = connect_raw(name)
    client.send_subscribe([*filters, *(f"cells/+/{cell}/events/{name}" for cell in cells)], 2)
    assert client.receive_packet()[0] == SUBACK
    disconnect_client(swarm, client)
    for index, cell in enumerate(cells):
        swarm.emit_events(cell, *[(name, 20 * index + dose, ONE_SHOT) for dose in range(20)])
    client = connect_raw(name)
    client.reader.peek()
    client.send_subscribe(filters, 2)
    payloads = receive_commands(client, 20)
    client.send_bytes(encode_packet(UNSUBSCRIBE, b"\0\1" + encode_strings(*filters)))
    assert sorted(map(int, payloads + receive_commands(client, 100))) == list(range(120))


def test_keeps_the_order_of_a_cell_while_a_pattern_is_added(swarm, connect_raw, name):
    for cell in [f"{name}-{index}" for index in range(20)]:
        client = connect_raw(cell)
        for event in ["dose", "power"]:
            client.add_subscription(f"cells/recorder/{cell}/events/{event}", 2)
        swarm.emit_events(cell, ("dose", 0, ONE_SHOT))
        assert client.receive_payloads_until("0") == ["0"]
        client.send_subscribe([f"cells/+/{cell}/events/alarm"], 2)
        swarm.emit_events(cell, ("dose", 1, ONE_SHOT), ("power", 2))
        assert receive_commands(client, 2) == ["1", "2"]


def receive_commands(client, count):
    """Returns the payloads of the next `count` publishes, and ignores SUBACK and UNSUBACK."""
    payloads = []
    while len(payloads) < count:
        first_byte, body = client.receive_packet()
        if first_byte == PUBREL:
            client.send_bytes(encode_packet(PUBCOMP, body))
        elif first_byte not in (SUBACK, UNSUBACK):
            publish = decode_publish(first_byte, body)
            payloads.append(publish.payload)
            client.send_acknowledgement([PUBACK, PUBREC][publish.qos - 1], publish.packet_id)
    return payloads


def test_cancels_an_unanswered_command_that_a_value_of_its_cell_waits_for(swarm, connect_raw, name):
    client = connect_raw(name, is_clean=True)
    client.add_subscription(f"cells/recorder/{name}/events/#", 2)
    swarm.emit_events(name, ("dose", 1, ONE_SHOT), ("valve", 2))
    dose = client.receive_publish()
    assert client.receive_publish().payload == "2"
    client.send_acknowledgement(PUBREC, dose.packet_id)
    swarm.emit_events(name, ("valve", 3))
    assert client.receive_publish().payload == "3"
    assert swarm.count_drops(name) == {"event_gap": 1}


def test_sends_no_later_command_with_the_packet_id_of_a_resent_one(swarm, connect_raw, name):
    client = connect_raw(name)
    client.add_subscription(f"valve/{name}", 2)
    swarm.emit_events(name, ("open", 0, ONE_SHOT))
    resent_id = packet_id = client.receive_publish().packet_id
    client = connect_raw(name)
    assert client.receive_publish().packet_id == resent_id
    for payload in range(1, 4):
        client.send_acknowledgement(PUBREC, packet_id)
        client.expect_acknowledgement(PUBREL, packet_id)
        client.send_acknowledgement(PUBCOMP, packet_id)
        client.exchange_ping()
        disconnect_client(swarm, client)
        client = connect_raw(name)
        swarm.emit_events(name, ("open", payload, ONE_SHOT))
        packet_id = client.receive_publish().packet_id
        assert packet_id != resent_id


def test_reports_a_cancelled_command_as_unconfirmed_after_its_pubrel(swarm, connect_raw, name):
    client = connect_raw(name)
    client.add_subscription(f"valve/{name}", 2)
    swarm.emit_events(name, ("open", 1, ONE_SHOT))
    packet_id = client.receive_publish().packet_id
    client.send_acknowledgement(PUBREC, packet_id)
    client.expect_acknowledgement(PUBREL, packet_id)
    disconnect_client(swarm, client)
    swarm.emit_events(name, ("close", "stop"))
    assert connect_raw(name).receive_payloads_until("stop") == ["stop"]
    assert swarm.count_drops(name) == {"unconfirmed": 1}


def test_flags_a_resent_command_after_a_gap_of_an_earlier_connection(
    swarm, connect_device, connect_raw, name
):
    client = connect_raw(name)
    client.add_subscription(f"valve/{name}", 1)
    swarm.emit_events(name, ("open", 1, ONE_SHOT))
    assert client.receive_publish().payload == "1"
    disconnect_client(swarm, client)
    swarm.emit_events(name, *[("close", "x" * 8000, ONE_SHOT)] * 10)
    client = connect_raw(name)
    wait_until(lambda: swarm.count_drops(name) == {"event_gap": 1})
    disconnect_client(swarm, client)
    message = connect_device(client_id=name, clean_start=False).receive_message()
    assert message.payload == b"1"
    assert "cell-event-gap" in dict(message.properties.UserProperty)


def test_repeats_the_gap_flag_of_a_value_that_was_not_acknowledged(
    swarm, connect_device, connect_raw, name
):
    properties = build_properties(PacketTypes.CONNECT, SessionExpiryInterval=60)
    options = {"client_id": name, "clean_start": False, "properties": properties}
    device = connect_device(**options)
    device.add_subscription(f"valve/{name}")
    device.close_connection()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    swarm.emit_events(name, *[("close", "x" * 8000, ONE_SHOT)] * 10, ("open", 0))
    client = connect_raw(name)
    assert client.receive_publish().payload == "0"
    disconnect_client(swarm, client)
    for is_flagged in [True, False]:
        device = connect_device(**options)
        message = device.receive_message()
        assert ("cell-event-gap" in dict(message.properties.UserProperty)) == is_flagged
        # paho has sent its PUBACK by the time that this is acknowledged.
        device.publish_message(f"tele/{name}/LWT", "Online")
        device.close_connection()
        wait_until(lambda: swarm.read_metric("connections") == 0)


def test_sends_no_fallback_of_a_cell_after_its_topic_has_moved(swarm, connect_raw, name):
    route = f"route add {name} --topic {name}/fan --event fan --cell recorder/{name}"
    swarm.run_command(f"{route}-old")
    client = connect_raw(name)
    client.add_subscription(f"{name}/fan", 0)
    swarm.emit_events(f"{name}-new", ("fan", 2, {"expiresInMs": 600_000}))
    client.add_subscription(f"valve/{name}", 0)
    swarm.emit_events(f"{name}-old", ("fan", 1, {"expiresInMs": 4000, "fallback": 0}))
    swarm.emit_events(name, ("open", 3, {"expiresInMs": 4000, "fallback": 4}))
    swarm.run_command(f"{route}-new")
    assert sorted(client.receive_payloads_until("4")) == ["1", "2", "3", "4"]


def test_sends_the_current_value_after_a_route_changes_its_event(swarm, connect_raw, name):
    route = f"route add {name} --topic {name}/valve --cell recorder/{name} --event"
    swarm.emit_events(name, ("valve", "OFF"), ("light", "ON"))
    swarm.run_command(route, "light")
    client = connect_raw(name)
    client.add_subscription(f"{name}/valve", 0)
    assert client.receive_publish().payload == "ON"
    swarm.run_command(route, "valve")
    assert client.receive_publish().payload == "OFF"


def test_reports_a_topic_with_a_noncharacter_instead_of_sending_it(swarm, connect_raw, name):
    client = connect_raw(name)
    client.add_subscription(f"cells/recorder/+/events/{name}", 1)
    swarm.emit_events("bed-%EF%BF%BF", (name, 1, ONE_SHOT))
    wait_until(lambda: swarm.count_drops(name) == {"invalid_topic": 1})
    swarm.emit_events(name, (name, 2, ONE_SHOT))
    assert client.receive_payloads_until("2") == ["2"]


def receive_qos_after_abandoned_commands(swarm, connect_device, name, protocol):
    device = connect_device(protocol=protocol)
    device.add_subscription(f"valve/{name}", 2)
    device.client.loop_stop()
    for abandoned_count in [8, 16]:
        swarm.emit_events(name, *[("open", 0, ONE_SHOT)] * 8)
        swarm.emit_events(name, ("close", "stop"))
        wait_until(lambda count=abandoned_count: swarm.count_drops(name)["superseded"] == count)
    device.client.loop_start()
    swarm.emit_events(name, ("open", 1, ONE_SHOT))
    while (message := device.receive_message()).payload != b"1":
        assert message.payload == b"stop"
    return message.qos


def test_keeps_qos_2_after_16_abandoned_commands_in_mqtt_5(swarm, connect_device, name):
    assert receive_qos_after_abandoned_commands(swarm, connect_device, name, mqtt.MQTTv5) == 2


@known_issue("MQTT 3.1.1 commands get one attempt at QoS 1 after 16 abandoned ones")
def test_known_issue_keeps_qos_2_after_16_abandoned_commands(swarm, connect_device, name):
    qos = receive_qos_after_abandoned_commands(swarm, connect_device, name, mqtt.MQTTv311)
    assert qos in (1, 2)
    check_known_issue(qos == 2, f"the command has QoS {qos}")


@pytest.mark.parametrize("is_connected", [False, True], ids=["away", "connected"])
@pytest.mark.parametrize("options", [{"expiresInMs": 600_000}, ONE_SHOT], ids=["value", "command"])
def test_deletes_a_replaced_value_at_a_bridged_broker(
    swarm, connect_raw, name, options, is_connected
):
    def receive_retain_flags(*payloads):
        packets = [bridge.receive_packet() for _ in payloads]
        publishes = [decode_publish(*packet) for packet in packets]
        for publish in [publish for publish in publishes if publish.qos]:
            bridge.send_acknowledgement(PUBACK, publish.packet_id)
        assert tuple(publish.payload for publish in publishes) == payloads
        return [bool(first_byte & 1) for first_byte, _ in packets]

    bridge = connect_raw(name, level=BRIDGE_LEVEL)
    bridge.add_subscription(f"valve/{name}", 1)
    swarm.emit_events(name, ("open", "PULSE", ONE_SHOT), ("close", "OFF"))
    assert receive_retain_flags("PULSE", "OFF") == [False, True]
    if not is_connected:
        bridge.exchange_ping()
        disconnect_client(swarm, bridge)
    swarm.emit_events(name, ("close", "ON", options))
    bridge = bridge if is_connected else connect_raw(name, level=BRIDGE_LEVEL)
    assert receive_retain_flags("", "ON") == [True, False]
    swarm.emit_events(name, ("close", "AGAIN", options))
    assert receive_retain_flags("AGAIN") == [False]
