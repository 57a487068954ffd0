import subprocess
from pathlib import Path

import pytest
from dev_cluster import BINARY
from paho.mqtt.packettypes import PacketTypes
from raw_client import CONNACK, PUBCOMP, PUBREC, PUBREL, RawClient, encode_connect
from support import build_properties, wait_until


@pytest.fixture
def connect_with_will(connect_raw, name):
    will = (f"tele/{name}/LWT", "Offline")
    return lambda **options: connect_raw(name, is_clean=True, will=will, **options)


@pytest.mark.parametrize(("client_id", "level", "return_code"), [("device", 6, 1), ("", 4, 2)])
def test_refuses_a_connect_with_its_return_code(swarm, client_id, level, return_code):
    client = RawClient(swarm.get_port(0))
    client.send_bytes(encode_connect(swarm.token, client_id, level=level))
    assert client.receive_packet() == (CONNACK, bytes([0, return_code]))
    assert client.receive_packet() is None
    client.close_socket()


def test_disconnects_a_client_that_uses_an_unavailable_feature(connect_device):
    device = connect_device()
    device.client.publish("a", properties=build_properties(PacketTypes.PUBLISH, TopicAlias=1))
    assert device.wait_for_disconnection() == "Topic alias invalid"
    device = connect_device()
    device.client.subscribe(
        "a", properties=build_properties(PacketTypes.SUBSCRIBE, SubscriptionIdentifier=1)
    )
    assert device.wait_for_disconnection() == "Subscription identifiers not supported"


def test_refuses_an_unknown_token(connect_device, protocol):
    device = connect_device(token="unknown", protocol=protocol)
    assert device.connect_reason == "Bad user name or password"


def test_enforces_scopes_and_revocation(swarm, connect_device, name):
    created = swarm.run_command("token create sensor --scope call --type kv")
    device = connect_device(token=created["token"])
    assert device.publish_message(f"{name}/sensor/ph/state", "7") == "Not authorized"
    assert device.add_subscription(f"cmnd/{name}/POWER") == "Not authorized"
    assert device.publish_message(f"cells/kv/{name}/add", '{"key":"a","amount":1}') == "Success"
    swarm.run_command("token revoke", created["id"])
    assert device.wait_for_disconnection() == "Not authorized"
    assert swarm.list_records(name) == []


def test_serves_tls_on_the_same_port(swarm, name, tmp_path):
    key_path = Path(swarm.nodes[0]["data_dir"]).with_name("swarm.key")
    certificate = subprocess.check_output([BINARY, "key", "export-ca", "--key-file", key_path])
    (tmp_path / "ca.pem").write_bytes(certificate)
    command = f"mosquitto_pub --cafile {tmp_path}/ca.pem -q 1 -t {name}/sensor/ph/state -m 7"
    assert swarm.run_mosquitto(command).stderr == ""
    assert swarm.list_records(name) == [7]


def test_runs_the_will_after_a_keep_alive_timeout(swarm, connect_with_will, name):
    client = connect_with_will(keep_alive=1)
    client.exchange_ping()
    assert client.receive_packet() is None
    wait_until(lambda: swarm.list_records(name) == ["Offline"])


def test_discards_the_will_after_disconnect(swarm, connect_device, name, protocol):
    connect_device(protocol=protocol, will=(f"tele/{name}/LWT", "Offline")).close_connection()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    assert swarm.list_records(name) == []


def test_discards_the_will_of_a_client_that_has_reconnected(
    swarm, connect_device, connect_with_will, name
):
    old_client = connect_with_will()
    device = connect_device(node_index=1, client_id=name, will=(f"tele/{name}/LWT", "Offline"))
    device.publish_message(f"tele/{name}/LWT", "Online")
    old_client.close_socket()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    assert swarm.list_records(name) == ["Online"]


def test_applies_a_repeated_qos_2_packet_once_until_its_release(swarm, connect_raw, name):
    client = connect_raw(name, is_clean=True)
    for expected in [[7], [7, 7]]:
        for is_duplicate in [False, True]:
            client.send_publish(f"{name}/sensor/ph/state", 7, qos=2, is_duplicate=is_duplicate)
        client.expect_acknowledgement(PUBREC)
        client.expect_acknowledgement(PUBREC)
        client.send_acknowledgement(PUBREL)
        client.expect_acknowledgement(PUBCOMP)
        assert swarm.list_records(name) == expected


@pytest.mark.parametrize(
    "packet",
    [
        pytest.param(b"\x82\xff\xff\x7f", id="oversized_subscribe"),
        pytest.param(b"\x30\x02\x00\x09", id="truncated_topic"),
        pytest.param(b"\x30\x03\x00\x01#", id="wildcard_topic"),
        pytest.param(b"\x36\x05\x00\x01a\x00\x01", id="qos_3"),
        pytest.param(b"\x30\xff\xff\xff\xff\x01", id="invalid_length"),
        pytest.param(b"\x60\x02\x00\x01", id="reserved_flags"),
        pytest.param(b"\x82\x06\x00\x01\x00\x01a\x05", id="reserved_subscription_options"),
        pytest.param(b"\x00\x00", id="reserved_type"),
        pytest.param(b"\x20\x02\x00\x00", id="server_packet"),
        pytest.param(encode_connect("", "device"), id="second_connect"),
    ],
)
def test_closes_the_connection_on_an_invalid_packet(swarm, connect_with_will, name, packet):
    client = connect_with_will()
    client.send_bytes(packet)
    assert client.receive_packet() is None
    wait_until(lambda: swarm.list_records(name) == ["Offline"])
