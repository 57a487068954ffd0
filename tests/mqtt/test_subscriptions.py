import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from support import ONE_SHOT, build_properties, wait_until


@pytest.mark.parametrize("qos", [0, 1, 2])
@pytest.mark.parametrize("is_retained", [False, True], ids=["commands", "values"])
def test_delivers_events_in_order(swarm, connect_device, name, protocol, qos, is_retained):
    device = connect_device(protocol=protocol)
    assert device.add_subscription(f"cells/recorder/{name}/events/+", qos).value == qos
    options, expected_qos = {"retain": is_retained}, min(qos, 1) if is_retained else qos
    swarm.emit_events(name, *[(f"event-{value % 2}", value, options) for value in range(200)])
    for value in range(200):
        message = device.receive_message()
        assert message.topic == f"cells/recorder/{name}/events/event-{value % 2}"
        assert (int(message.payload), message.qos, message.retain) == (value, expected_qos, False)


@pytest.mark.parametrize("version", ["311", "5"])
def test_sends_only_the_current_command_as_retained(swarm, name, version):
    swarm.emit_events(name, ("pump", {"on": True}), ("pump", {"on": False}))
    result = swarm.run_mosquitto(f"mosquitto_sub -V {version} -C 1 -F %t,%p,%r -t cmnd/{name}/#")
    assert result.stdout == f"cmnd/{name}/POWER,OFF,1\n"


def test_sends_the_last_of_the_events_that_share_a_topic(swarm, connect_device, name):
    swarm.emit_events(name, ("open", "OPEN"), ("close", "CLOSE"))
    device = connect_device()
    device.add_subscription(f"valve/{name}")
    swarm.emit_events(name, ("open", "HALF"))
    assert device.receive_payloads(2) == ["CLOSE", "HALF"]


def test_skips_to_the_current_value_after_a_gap(swarm, connect_device, name):
    properties = build_properties(PacketTypes.CONNECT, SessionExpiryInterval=60)
    options = {"client_id": name, "clean_start": False, "properties": properties}
    device = connect_device(**options)
    device.add_subscription(f"cmnd/{name}/POWER")
    device.close_connection()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    gap_count = swarm.read_metric("event_gaps_total")
    commands = [("pump", {"on": "x" * 8000}, ONE_SHOT)] * 10
    swarm.emit_events(name, *commands, ("pump", {"on": True}), ("pump", {"on": False}))
    message = connect_device(**options).receive_message()
    assert (message.payload, message.retain) == (b"OFF", True)
    assert dict(message.properties.UserProperty)["cell-event-id"].endswith("-11")
    assert dict(message.properties.UserProperty)["cell-event-gap"] == "true"
    assert swarm.read_metric("event_gaps_total") == gap_count + 1


def test_merges_overlapping_filters_and_stops_after_unsubscribe(swarm, connect_device, name):
    device = connect_device()
    device.add_subscription(f"cells/recorder/{name}/#")
    device.add_subscription(f"cells/recorder/{name}/events/kept")
    swarm.emit_events(name, ("kept", 1), ("other", 2))
    assert device.receive_payloads(2) == ["1", "2"]
    device.client.unsubscribe(f"cells/recorder/{name}/#")
    device.wait_for_callback("unsubscribe")
    swarm.emit_events(name, ("other", 3), ("kept", 4))
    assert device.receive_payloads(1) == ["4"]


def test_refuses_filters_beyond_the_limit(connect_device, protocol):
    device, failures = connect_device(protocol=protocol), []
    for start in range(0, 8193, 1024):
        indexes = range(start, min(start + 1024, 8193))
        device.client.subscribe([(f"other/{index}", 0) for index in indexes])
        failures += [reason.is_failure for reason in device.wait_for_callback("subscribe")[1]]
    assert failures == [False] * 8192 + [True]


def test_resumes_a_session_with_3000_filters(swarm, connect_raw, name):
    client = connect_raw(name)
    for start in range(0, 3000, 1000):
        client.send_subscribe([f"valve/{name}-{start + index}" for index in range(1000)], 1)
        assert client.receive_packet()[1] == b"\xff\xff" + b"\x01" * 1000
    client.close_socket()
    indexes = [0, 1499, 2999]
    for index in indexes:
        swarm.emit_events(f"{name}-{index}", ("open", index, ONE_SHOT))
    payloads = connect_raw(name, 1).receive_payloads_until(*map(str, indexes))
    assert sorted(map(int, payloads)) == indexes


def test_refuses_filters_beyond_the_memory_of_a_token(swarm, connect_raw, name):
    token = swarm.run_command(f"token create {name} --scope read")["token"]
    client, codes = connect_raw(name, token=token, is_clean=True), b""
    for start in range(0, 8000, 100):
        client.send_subscribe([f"{start + index:0500}" for index in range(100)], 0)
        codes += client.receive_packet()[1][2:]
    assert 3000 < codes.index(0x80) == codes.count(0) < 8000
    swarm.emit_events(name, ("close", "OFF"))
    relay = connect_raw(f"{name}-relay", token=token)
    relay.add_subscription(f"valve/{name}", 1)
    assert relay.receive_publish().payload == "OFF"


def test_applies_route_changes_to_open_connections(swarm, connect_device, name):
    device = connect_device()
    device.add_subscription(f"fan/{name}")
    device.add_subscription(f"valve/{name}")
    swarm.emit_events(name, ("fan", 1))
    route = swarm.run_command("route add fan --topic fan/{id} --cell recorder/{id} --event fan")
    assert swarm.run_command("route list")["routes"]["fan"] == route
    assert device.receive_payloads(1) == ["1"]
    swarm.run_command("route remove fan")
    swarm.emit_events(name, ("fan", 2), ("open", 3))
    assert device.receive_payloads(1) == ["3"]
    assert "fan" not in swarm.run_command("route list")["routes"]


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("add invalid --topic a/+ --cell kv/a --method put", "without '\\+'"),
        ("add invalid --topic a --cell kv/{name} --method put", "lacks"),
        ("add invalid --topic cells/a --cell kv/a --method put", "built in"),
        ("add invalid --topic a --cell absent/a --method put", "is not deployed"),
        ("add invalid --topic a --cell absent/a --event pump", "is not deployed"),
        ("add invalid --topic a --cell kv/a --method putt", "its methods are: add"),
        ("remove absent", "no route is named"),
    ],
)
def test_refuses_invalid_route_commands(swarm, command, expected):
    with pytest.raises(RuntimeError, match=expected):
        swarm.run_command(f"route {command}")


def test_continues_after_an_event_above_the_maximum_packet_size(swarm, connect_device, name):
    properties = Properties(PacketTypes.CONNECT)
    properties.MaximumPacketSize, properties.ReceiveMaximum = 500, 1
    device = connect_device(properties=properties)
    device.add_subscription(f"cells/recorder/{name}/events/+")
    swarm.emit_events(name, ("large", "x" * 1000), ("small", 1))
    assert device.receive_payloads(1) == ["1"]


@pytest.mark.parametrize("topic_filter", ["cmnd/+/POWER", "cmnd/#", "+/+/POWER"])
def test_serves_a_filter_across_cells_within_the_tokens_limits(
    swarm, connect_device, name, topic_filter
):
    token = swarm.run_command(f"token create {name} --scope read --cell recorder/{name}-*")["token"]
    swarm.emit_events(f"{name}-old", ("pump", {"on": True}), ("pump", {"on": False}))
    device = connect_device(token=token)
    assert device.add_subscription(topic_filter) == "Granted QoS 1"
    first = device.receive_message()
    swarm.emit_events(f"forbidden-{name}", ("pump", {"on": True}))
    swarm.emit_events(f"{name}-new", ("pump", {"on": True}))
    assert [(message.topic, message.payload) for message in [first, device.receive_message()]] == [
        (f"cmnd/{name}-old/POWER", b"OFF"),
        (f"cmnd/{name}-new/POWER", b"ON"),
    ]


def test_sends_each_event_once_if_a_cross_cell_filter_overlaps_another(swarm, connect_device, name):
    device = connect_device()
    for cell in [name, "+"]:
        device.add_subscription(f"cells/recorder/{cell}/events/{name}")
    for value in range(20):
        swarm.emit_events(name, (name, value, ONE_SHOT))
    assert device.receive_payloads(20) == [str(value) for value in range(20)]


def test_delivers_a_burst_of_2000_events_from_one_cell(swarm, connect_device, name):
    device = connect_device()
    device.add_subscription(f"valve/{name}")
    for start in range(0, 2000, 200):
        swarm.emit_events(name, *[("open", value) for value in range(start, start + 200)])
    assert device.receive_payloads(2000) == [str(value) for value in range(2000)]


def test_never_replays_a_one_shot_command_or_the_value_that_it_replaced(
    swarm, connect_device, name
):
    swarm.emit_events(name, ("open", "OPEN"), ("open", "PULSE", ONE_SHOT))
    device = connect_device()
    device.add_subscription(f"valve/{name}")
    swarm.emit_events(name, ("close", "CLOSE"))
    assert device.receive_payloads(1) == ["CLOSE"]


def test_checks_the_expiry_when_the_receive_window_opens(swarm, connect_device, name):
    device = connect_device(properties=build_properties(PacketTypes.CONNECT, ReceiveMaximum=1))
    device.client.manual_ack_set(True)
    device.add_subscription(f"valve/{name}")
    swarm.emit_events(
        name, ("open", 1, {"expiresInMs": 60_000}), ("open", 2, {"expiresInMs": 1000}), ("open", 3)
    )
    first = device.receive_message()
    assert 0 < first.properties.MessageExpiryInterval <= 60
    time.sleep(1)
    device.client.ack(first.mid, first.qos)
    assert device.receive_payloads(1) == ["3"]


@pytest.mark.parametrize("is_cross_cell", [False, True], ids=["one_cell", "cross_cell"])
def test_loses_no_event_of_a_filter_when_another_is_added(
    swarm, connect_device, name, is_cross_cell
):
    prefix = f"cells/recorder/{'+' if is_cross_cell else name}/events"
    token = swarm.run_command(f"token create {name} --scope read --cell recorder/{name}")["token"]
    device = connect_device(token=token)
    device.add_subscription(f"{prefix}/reading", 0)
    with ThreadPoolExecutor(1) as executor:
        calls = [
            executor.submit(swarm.emit_events, name, ("reading", value), ("reading", value + 1))
            for value in range(0, 200, 2)
        ]
        for index, call in enumerate(calls):
            call.result()
            device.client.subscribe(f"{prefix}/other-{index}", 0)
    values = []
    while 199 not in values:
        values.append(int(device.receive_message().payload))
    assert values == sorted(values)
    assert set(values) == set(range(200))


def test_gives_an_added_filter_no_earlier_command(swarm, connect_device, name):
    device = connect_device()
    device.add_subscription(f"cells/recorder/+/events/{name}")
    swarm.emit_events(name, (f"{name}-dose", 500, ONE_SHOT))
    time.sleep(0.5)
    device.add_subscription(f"cells/recorder/+/events/{name}-dose")
    swarm.emit_events(name, (f"{name}-dose", 5, ONE_SHOT))
    assert device.receive_payloads(1) == ["5"]
