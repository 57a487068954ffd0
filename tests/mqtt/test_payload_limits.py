"""Payloads at the limits of JSON numbers and of a client's Maximum Packet Size."""

import pytest
from paho.mqtt.packettypes import PacketTypes
from support import build_properties


@pytest.mark.parametrize(
    ("payload", "expected_records", "expected_drops"),
    [
        ('{"a/b": [0, 18446744073709551617]}', ["18446744073709551617"], {}),
        ('{"a/b": [0, 0.12345678901234567891]}', ["0.12345678901234567891"], {}),
        ('{"a/b": [0, {"x": 1.50}]}', ['{"x":1.5}'], {}),
        ('{"a/b": [1e999, 7]}', ["7"], {}),
        ('{"a/b": [7, 1e999]}', [], {"not_a_number": 1}),
        ('{"a/b": [nan, null]}', ["null"], {}),
        ('{"a/b": [null, nan]}', [], {"not_a_number": 1}),
        ('{"a/b": [0, 7]}\0', ["7"], {}),
        ('{"a/b": [0]}', [], {"missing_field": 1}),
    ],
)
def test_selects_a_field_whatever_the_numbers_are(
    swarm, connect_device, name, payload, expected_records, expected_drops
):
    options = f"--cell recorder/{name} --method recordText --field /a~1b/1"
    swarm.run_command(f"route add field-{name} --topic {name}/field {options}")
    connect_device().publish_message(f"{name}/field", payload)
    swarm.run_command("route remove", f"field-{name}")
    assert (swarm.list_records(name), swarm.count_drops(name)) == (expected_records, expected_drops)


def test_delivers_an_event_that_fits_only_without_its_id(swarm, connect_device, name):
    topic, max_packet_bytes = f"valve/{name}", 100
    properties = build_properties(PacketTypes.CONNECT, MaximumPacketSize=max_packet_bytes)
    device = connect_device(properties=properties)
    device.add_subscription(topic)
    # The fixed header, the topic with its length, the packet ID and the length of the properties.
    payload = "x" * (max_packet_bytes - 2 - (2 + len(topic)) - 2 - 1)
    swarm.emit_events(name, ("open", payload + "x"), ("open", payload), ("close", "OFF"))
    first, second = device.receive_message(), device.receive_message()
    assert (first.payload.decode(), second.payload) == (payload, b"OFF")
    assert second.properties.UserProperty[0][0] == "cell-event-id"
