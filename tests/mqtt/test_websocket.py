"""MQTT over WebSocket, with paho, MQTT.js and single frames."""

import json
import os
import socket
import subprocess
import urllib.error
import urllib.request
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from dev_cluster import BINARY
from raw_client import CONNACK, PUBACK, encode_connect, encode_packet, encode_publish
from support import TIMEOUT_SECONDS, Device, run_swarm, wait_until

TEXT, BINARY_FRAME, CLOSE, PING, PONG = 0x81, 0x82, 0x88, 0x89, 0x8A
# The example of RFC 6455, section 1.3.
HANDSHAKE = (
    b"GET /mqtt HTTP/1.1\r\nHost: node\r\nConnection: keep-alive, Upgrade\r\nUpgrade: WebSocket\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: chat, mqtt\r\n"
    b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
)
ACCEPT_KEY = b"s3pPLMBiTxaQ9kYGzzhZRbK+xOo="


def get_http_port(swarm):
    return urlsplit(swarm.nodes[0]["url"]).port


class FrameClient:
    def __init__(self, swarm):
        self.socket = socket.create_connection(("127.0.0.1", get_http_port(swarm)), TIMEOUT_SECONDS)
        self.socket.sendall(HANDSHAKE)
        self.reader = self.socket.makefile("rb")
        self.response = b"".join(iter(self.reader.readline, b"\r\n"))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.reader.close()
        self.socket.close()

    def send_frame(self, first_byte, payload):
        length = bytes([0x80 | len(payload) % 128])
        if len(payload) > 125:
            length = b"\xff" + len(payload).to_bytes(8, "big")
        self.socket.sendall(bytes([first_byte]) + length + bytes(4) + payload)

    def receive_frame(self):
        first_byte, length = self.reader.read(2)
        if length == 126:
            length = int.from_bytes(self.reader.read(2), "big")
        return first_byte, self.reader.read(length)

    def open_session(self, token, client_id, **options):
        assert ACCEPT_KEY in self.response
        self.send_frame(BINARY_FRAME, encode_connect(token, client_id, **options))
        return self.receive_frame()


@pytest.mark.parametrize("uses_tls", [False, True], ids=["ws", "wss"])
def test_paho_exchanges_large_messages(swarm, name, protocol, uses_tls, tmp_path):
    command = swarm.nodes[0]["command"]
    key_file = next(word for word in command if word.endswith("swarm.key")).split("=")[-1]
    ca_file = tmp_path / "ca.pem"
    ca_file.write_bytes(
        subprocess.check_output([BINARY, "key", "export-ca", "--key-file", key_file])
    )
    options = {"transport": "websockets", "ca_file": str(ca_file) if uses_tls else None}
    device = Device(get_http_port(swarm), swarm.token, protocol, name, **options)
    try:
        device.add_subscription(f"cells/recorder/{name}/events/echo")
        # With its topic, the echo needs two frames.
        payload = json.dumps(os.urandom(4090).hex())
        device.publish_message(f"cells/recorder/{name}/echo", payload)
        assert device.receive_payloads(1) == [payload]
    finally:
        device.close_connection()


def test_mqtt_js_gets_each_echo_once(swarm, name):
    script, url = Path(__file__).with_name("websocket_client.js"), swarm.nodes[0]["url"]
    command = ["node", script, url.replace("http", "ws") + "/mqtt", swarm.token, name, "100"]
    output = subprocess.check_output(command, timeout=2 * TIMEOUT_SECONDS)
    assert json.loads(output) == swarm.list_records(name) == list(range(100))


def test_a_session_and_its_will_are_the_same_as_over_tcp(swarm, connect_raw, name):
    connect_raw(name, 1).add_subscription(f"valve/{name}", 1)
    with FrameClient(swarm) as client:
        connack = client.open_session(swarm.token, name, will=(f"tele/{name}/LWT", "Offline"))
        assert connack == (BINARY_FRAME, encode_packet(CONNACK, b"\1\0"))
        client.send_frame(PING, b"hello")
        assert client.receive_frame() == (PONG, b"hello")
        client.send_frame(CLOSE, b"")
        assert client.receive_frame() == (CLOSE, (1000).to_bytes(2, "big"))
    wait_until(lambda: swarm.list_records(name) == ["Offline"])


def test_one_frame_holds_many_packets_and_an_oversized_one(swarm, name):
    topic, payloads = f"cells/recorder/{name}/record", [1, "9" * 300_000, *range(2, 50)]
    with FrameClient(swarm) as client:
        client.open_session(swarm.token, name, is_clean=True)
        packets = [encode_publish(topic, it, 1, index + 1) for index, it in enumerate(payloads)]
        client.send_frame(BINARY_FRAME, b"".join(packets))
        expected = [encode_packet(PUBACK, bytes([0, index + 1])) for index in range(len(payloads))]
        received = b""
        while len(received) < len(b"".join(expected)):
            received += client.receive_frame()[1]
    assert received == b"".join(expected)
    assert swarm.list_records(name) == list(range(1, 50))
    assert swarm.count_drops(name) == {"too_large": 1}


def test_refuses_a_wrong_token_a_text_frame_and_a_plain_request(swarm, name):
    with FrameClient(swarm) as client:
        assert client.open_session("wrong", name)[1][3] != 0
        assert client.receive_frame()[0] == CLOSE
    with FrameClient(swarm) as client:
        client.open_session(swarm.token, name)
        client.send_frame(TEXT, b"{}")
        assert client.receive_frame() == (CLOSE, (1003).to_bytes(2, "big"))
    with pytest.raises(urllib.error.HTTPError) as error:
        urllib.request.urlopen(swarm.nodes[0]["url"] + "/mqtt")
    assert 'subprotocol "mqtt"' in json.load(error.value)["message"]


def test_a_full_node_closes_sockets_without_a_token_and_keeps_the_others(tmp_path, name):
    with run_swarm(tmp_path, "--max-connections=64") as swarm, FrameClient(swarm) as device:
        device.open_session(swarm.token, name)
        idle_clients = [FrameClient(swarm) for _ in range(50)]
        idle_clients += [
            socket.create_connection(("127.0.0.1", swarm.get_port(0))) for _ in range(200)
        ]
        # The handshake's own timeout is 10 s.
        idle_clients[0].socket.settimeout(8)
        assert idle_clients[0].reader.read(1) == b""
        device.send_frame(BINARY_FRAME, encode_publish(f"cells/recorder/{name}/record", 1, 1))
        assert device.receive_frame() == (BINARY_FRAME, encode_packet(PUBACK, b"\0\1"))
        for client in idle_clients:
            client.__exit__()
