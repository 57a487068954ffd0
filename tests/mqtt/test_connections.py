import contextlib
import socket
import subprocess
from pathlib import Path

import pytest
from dev_cluster import BINARY
from support import TIMEOUT_SECONDS, wait_until


def encode_strings(*strings):
    return b"".join(len(text).to_bytes(2, "big") + text.encode() for text in strings)


def encode_packet(first_byte, body):
    assert len(body) < 128
    return bytes([first_byte, len(body)]) + body


@contextlib.contextmanager
def open_raw_connection(swarm, name, keep_alive=0):
    """Yields the send and read functions of an MQTT 3.1.1 connection that has a will."""
    header = encode_strings("MQTT") + bytes([4, 0xC6, 0, keep_alive])
    payload = encode_strings(name, f"tele/{name}/LWT", "Offline", "", swarm.token)
    address = ("127.0.0.1", swarm.get_port(0))
    with (
        socket.create_connection(address, TIMEOUT_SECONDS) as stream,
        stream.makefile("rb") as reader,
    ):
        stream.sendall(encode_packet(0x10, header + payload))
        assert reader.read(4) == b"\x20\x02\x00\x00"
        yield stream.sendall, reader.read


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


def test_runs_the_will_after_a_keep_alive_timeout(swarm, name):
    with open_raw_connection(swarm, name, keep_alive=1) as (send_bytes, read_bytes):
        send_bytes(b"\xc0\x00")
        assert read_bytes() == b"\xd0\x00"
    wait_until(lambda: swarm.list_records(name) == ["Offline"])


def test_discards_the_will_after_disconnect(swarm, connect_device, name, protocol):
    connect_device(protocol=protocol, will=(f"tele/{name}/LWT", "Offline")).close_connection()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    assert swarm.list_records(name) == []


def test_discards_the_will_of_a_client_that_has_reconnected(swarm, connect_device, name):
    with open_raw_connection(swarm, name):
        device = connect_device(node_index=1, client_id=name, will=(f"tele/{name}/LWT", "Offline"))
        device.publish_message(f"tele/{name}/LWT", "Online")
    wait_until(lambda: swarm.read_metric("connections") == 0)
    assert swarm.list_records(name) == ["Online"]


def test_applies_a_repeated_qos_2_packet_once_until_its_release(swarm, name):
    body = encode_strings(f"{name}/sensor/ph/state") + b"\x00\x05" + b"7"
    with open_raw_connection(swarm, name) as (send_bytes, read_bytes):
        for expected in [[7], [7, 7]]:
            send_bytes(encode_packet(0x34, body) + encode_packet(0x3C, body))
            assert read_bytes(8) == b"\x50\x02\x00\x05" * 2
            send_bytes(b"\x62\x02\x00\x05")
            assert read_bytes(4) == b"\x70\x02\x00\x05"
            assert swarm.list_records(name) == expected


@pytest.mark.parametrize(
    "packet",
    [b"\x30\xff\xff\x7f", b"\x30\x02\x00\x09", b"\x00\x00", b"\x20\x02\x00\x00"],
    ids=["oversized", "truncated_topic", "reserved_type", "server_packet"],
)
def test_closes_the_connection_on_an_invalid_packet(swarm, name, packet):
    with open_raw_connection(swarm, name) as (send_bytes, read_bytes):
        send_bytes(packet)
        assert read_bytes() == b""
    wait_until(lambda: swarm.list_records(name) == ["Offline"])
