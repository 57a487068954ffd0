import json
from subprocess import PIPE, Popen

import paho.mqtt.client as mqtt
import pytest
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from support import build_properties, wait_until


def build_id_properties(sequence):
    properties = Properties(PacketTypes.PUBLISH)
    properties.UserProperty = [("Cell-Sender", "probe"), ("Cell-Sequence", str(sequence))]
    return properties


@pytest.mark.parametrize("version", ["311", "5"])
@pytest.mark.parametrize("qos", [0, 1, 2])
def test_applies_pipelined_publishes_once_and_in_order(swarm, name, version, qos, tmp_path):
    expected = list(range(150))
    command = f"mosquitto_pub -d -V {version} -q {qos} -l -t cells/recorder/{name}/record"
    arguments = ["stdbuf", "-oL", *swarm.build_mosquitto_command(command)]
    final_packet = ["sending PUBLISH", "received PUBACK", "received PUBCOMP"][qos]
    log_path = tmp_path / "packets.log"
    with log_path.open("w") as log, Popen(arguments, stdin=PIPE, stdout=log, stderr=PIPE) as client:
        try:
            # stdin stays open, because `mosquitto_pub -l` sometimes does not exit after EOF.
            client.stdin.write("".join(f"{value}\n" for value in expected).encode())
            client.stdin.flush()
            wait_until(lambda: log_path.read_text().count(final_packet) == len(expected))
            if qos == 0:
                wait_until(lambda: len(swarm.list_records(name)) >= len(expected))
            assert client.poll() is None
        finally:
            client.kill()
        assert client.stderr.read() == b""
    assert log_path.read_text().count("sending CONNECT") == 1
    assert swarm.list_records(name) == expected


@pytest.mark.parametrize("version", ["311", "5"])
@pytest.mark.parametrize("qos", [0, 1, 2])
def test_applies_every_publish_of_a_client_that_exits(swarm, name, version, qos):
    expected = [7] * 150
    options = f"-V {version} -q {qos} --nodelay --repeat {len(expected)} -m 7"
    result = swarm.run_mosquitto(f"mosquitto_pub {options} -t cells/recorder/{name}/record")
    assert (result.returncode, result.stderr) == (0, "")
    if qos == 0:
        wait_until(lambda: len(swarm.list_records(name)) >= len(expected))
    assert swarm.list_records(name) == expected


def test_keeps_the_order_of_publishes_pending_at_disconnect(swarm, connect_device, name, protocol):
    expected = list(range(150))
    device = connect_device(protocol=protocol)
    for value in expected:
        device.client.publish(f"cells/recorder/{name}/record", str(value), qos=0)
    device.client.disconnect()
    wait_until(lambda: len(swarm.list_records(name)) >= len(expected))
    assert swarm.list_records(name) == expected


def test_serves_the_topics_of_esphome_and_tasmota(swarm, connect_device, name, protocol):
    unrouted_count = swarm.read_metric('publishes_total{outcome="unrouted"}')
    device = connect_device(protocol=protocol, will=(f"tele/{name}/LWT", "Offline"))
    for topic_filter in [f"cmnd/{name}/#", "cmnd/tasmotas/#", "esphome/discover", "$SYS/#"]:
        assert device.add_subscription(topic_filter, qos=0) == "Granted QoS 0"
    for topic, payload in [
        (f"tele/{name}/LWT", "Online"),
        (f"cmnd/{name}/POWER", ""),
        (f"homeassistant/sensor/{name}/ph/config", "{}"),
        (f"{name}/sensor/ph/state", "6.25"),
        (f"tele/{name}/SENSOR", '{"AM2301": {"Temperature": 21.5, "Humidity": 60}}'),
    ]:
        assert not device.publish_message(topic, payload, retain=True).is_failure
    assert swarm.list_records(name) == ["Online", 6.25, 60, 21.5]
    assert swarm.read_metric('publishes_total{outcome="unrouted"}') == unrouted_count + 1
    assert swarm.count_drops(name) == {"unrouted": 1, "empty_retained": 1}


def test_deduplicates_by_message_id_across_nodes_and_versions(swarm, connect_device, name):
    topic = f"cells/recorder/{name}/record"
    device = connect_device()
    assert device.publish_message(topic, "1", properties=build_id_properties(7)) == "Success"
    assert device.publish_message(topic, "9", properties=build_id_properties(7)).is_failure
    assert device.publish_message(topic, "9", properties=build_id_properties("x")).is_failure
    device = connect_device(node_index=1, protocol=mqtt.MQTTv311)
    device.publish_message(f"{topic}/probe/7", "1")
    device.publish_message(f"{topic}/probe/8", "2")
    assert swarm.list_records(name) == [1, 2]


def test_deduplicates_each_route_of_one_publish(swarm, connect_device, name):
    payload = json.dumps({"AM2301": {"Temperature": 2, "Humidity": 1}})
    for node_index in range(2):
        device = connect_device(node_index)
        reason = device.publish_message(
            f"tele/{name}/SENSOR", payload, properties=build_id_properties(1)
        )
        assert reason == "Success"
    assert swarm.list_records(name) == [1, 2]


def test_reports_failures_with_version_5_reason_codes(swarm, connect_device, name):
    device = connect_device()
    for topic, expected in [
        (f"cells/recorder/{name}/fail", "Implementation specific error"),
        (f"cells/recorder/{name}/absent", "Topic name invalid"),
        (f"cells/recorder/{name}", "Topic name invalid"),
        ("cells/$catalog/main/record", "Topic name invalid"),
        ("other/topic", "No matching subscribers"),
        (f"cells/recorder/{name}/record", "Success"),
    ]:
        assert device.publish_message(topic, "1") == expected
    assert swarm.list_records(name) == [1]


@pytest.mark.parametrize("qos", [1, 2])
def test_fault_27_acknowledges_every_permanent_failure_in_version_3(
    swarm, connect_device, name, qos
):
    token = swarm.run_command(f"token create {name} --scope call --type recorder")["token"]
    device = connect_device(protocol=mqtt.MQTTv311, token=token)
    for value in range(3):
        for topic in [f"kv/{name}/put", f"recorder/{name}/absent", f"recorder/{name}/fail"]:
            device.publish_message(f"cells/{topic}", value, qos)
        device.publish_message(f"cells/recorder/{name}/record", value, qos)
    assert swarm.list_records(name) == [0, 1, 2]
    assert swarm.count_drops(name) == {"forbidden": 3, "unknown_method": 3, "handler_error": 3}


@pytest.mark.parametrize(
    ("topic", "payload", "expected_records", "expected_drops"),
    [
        ("stat/{}/POWER", "ON", ["ON"], {}),
        ("stat/{}/POWER", '"ON"', ["ON"], {}),
        ("stat/{}/POWER", "nan", ["nan"], {}),
        ("tele/{}/LWT", "ON", ["ON"], {}),
        ("tele/{}/LWT", r'{"a": -inf, "nan": "\" nan \\"}', [{"a": None, "nan": '" nan \\'}], {}),
        ("{}/sensor/ph/state", "nan", [], {"not_a_number": 1}),
        ("{}/sensor/ph/state", "", [], {"empty_retained": 1}),
        (
            "tele/{}/SENSOR",
            '{"AM2301":{"Temperature":21,"Humidity":nan}}',
            [21],
            {"not_a_number": 1},
        ),
        ("tele/{}/SENSOR", '{"AM2301":{"Temperature":21}}', [21], {"missing_field": 1}),
        ("tele/{}/SENSOR", '{"AM2301":', [], {"invalid_payload": 2}),
    ],
)
def test_converts_a_payload_or_reports_why_not(
    swarm, connect_device, name, topic, payload, expected_records, expected_drops
):
    assert not connect_device().publish_message(topic.format(name), payload, retain=True).is_failure
    assert (swarm.list_records(name), swarm.count_drops(name)) == (expected_records, expected_drops)


def test_reports_the_publishes_of_a_sensor_that_restarted_its_sequence(swarm, connect_device, name):
    device = connect_device(protocol=mqtt.MQTTv311)
    for sequence, value in [*enumerate(range(40)), (0, 7), (38, 7), (39, 39)]:
        device.publish_message(f"cells/recorder/{name}/record/probe/{sequence}", value)
    assert swarm.list_records(name) == list(range(40))
    drops = swarm.count_drops(name)
    assert drops.total() == 3 and {"sequence_reused", "duplicate"} <= set(drops)


def test_discards_an_oversized_publish_to_an_unrouted_topic(swarm, connect_device, name, protocol):
    device = connect_device(protocol=protocol)
    for qos in [0, 1, 2]:
        assert not device.publish_message(
            f"{name}/bridge/definitions", "x" * 228_000, qos
        ).is_failure
        device.publish_message(f"{name}/sensor/ph/state", qos)
    assert (swarm.list_records(name), swarm.count_drops(name)) == ([0, 1, 2], {"unrouted": 3})


def test_keeps_a_throttled_client_connected_beyond_its_keep_alive(swarm, connect_device, name):
    token = swarm.run_command(f"token create {name} --scope call --max-request-rate 20")["token"]
    device = connect_device(token=token, protocol=mqtt.MQTTv311, keepalive=2)
    for value in range(160):
        device.client.publish(f"cells/recorder/{name}/record", value)
    wait_until(lambda: swarm.list_records(name) == list(range(160)))
    assert device.callbacks["disconnect"].empty()


def test_delays_publishes_above_the_rate_limit(swarm, connect_device, name):
    token = swarm.run_command("token create slow --scope call --max-request-rate 10")["token"]
    device = connect_device(token=token)
    for value in range(25):
        device.publish_message(f"cells/recorder/{name}/record", value, qos=int(value == 24))
    assert swarm.list_records(name) == list(range(25))


@pytest.mark.parametrize(
    ("method", "expected"),
    [("record", [True, False, "DIM"]), ("recordText", ["true", "false", "DIM"])],
)
def test_maps_the_values_of_an_inbound_route(swarm, connect_device, name, method, expected):
    options = f"--cell recorder/{name} --method {method} --map ON=true --map OFF=false"
    swarm.run_command(f"route add text-{name} --topic {name}/text {options}")
    swarm.run_command(f"route add field-{name} --topic {name}/field --field /POWER {options}")
    device = connect_device(node_index=-1)
    for topic, template in [("text", "%s"), ("text", '"%s"'), ("field", '{"POWER": "%s"}')]:
        for value in ["ON", "OFF"]:
            assert device.publish_message(f"{name}/{topic}", template % value) == "Success"
        assert device.publish_message(f"{name}/text", "DIM") == "Success"
    assert swarm.list_records(name) == 3 * expected


def test_answers_a_publish_with_an_expiry_interval_of_zero(swarm, connect_device, name):
    device, topic = connect_device(), f"cells/recorder/{name}/record"
    device.publish_message(topic, 0)
    properties = build_properties(PacketTypes.PUBLISH, MessageExpiryInterval=0)
    device.client.publish(topic, 1, 1, properties=properties)
    device.wait_for_callback("publish")
    assert device.callbacks["disconnect"].empty()
    # The publish expires if the machine delays it by a second.
    assert len(swarm.list_records(name)) + swarm.count_drops(name).get("expired", 0) == 2
