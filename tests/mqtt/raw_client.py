"""An MQTT client that sends single packets, so that a test can stop at any step of an exchange."""

import socket
from dataclasses import dataclass

from support import TIMEOUT_SECONDS

CONNECT, CONNACK, PUBLISH, PUBACK, PUBREC, PUBREL, PUBCOMP = (
    0x10,
    0x20,
    0x30,
    0x40,
    0x50,
    0x62,
    0x70,
)
SUBSCRIBE, SUBACK, PINGREQ, PINGRESP, DISCONNECT = 0x82, 0x90, 0xC0, 0xD0, 0xE0


def encode_strings(*strings):
    return b"".join(len(text).to_bytes(2, "big") + text.encode() for text in strings)


def encode_packet(first_byte, body=b""):
    header, length = [first_byte], len(body)
    while length >= 128:
        header.append(length % 128 + 128)
        length //= 128
    return bytes([*header, length]) + body


def encode_connect(token, client_id, is_clean=False, will=(), keep_alive=0, level=4):
    flags = 0xC0 | is_clean << 1 | bool(will) << 2
    header = encode_strings("MQTT") + bytes([level, flags, 0, keep_alive])
    return encode_packet(CONNECT, header + encode_strings(client_id, *will, "", token))


def encode_publish(topic, payload, qos=0, packet_id=1, is_duplicate=False):
    body = encode_strings(topic) + (packet_id.to_bytes(2, "big") if qos else b"")
    return encode_packet(PUBLISH | is_duplicate << 3 | qos << 1, body + str(payload).encode())


@dataclass
class Publish:
    topic: str
    payload: str
    qos: int
    packet_id: int
    is_duplicate: bool


class RawClient:
    """Speaks MQTT 3.1.1."""

    def __init__(self, port):
        self.socket = socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        self.is_session_present = False

    def send_bytes(self, data):
        self.socket.sendall(data)

    def open_session(self, token, client_id, **options):
        self.send_bytes(encode_connect(token, client_id, **options))
        self.receive_connack()

    def receive_connack(self):
        first_byte, (flags, return_code) = self.receive_packet()
        assert (first_byte, return_code) == (CONNACK, 0)
        self.is_session_present = bool(flags)

    def receive_packet(self):
        """Returns the first byte and the body, or None at the end of the stream."""
        if not (first_byte := self.reader.read(1)):
            return None
        length, shift = 0, 0
        while (byte := self.reader.read(1)[0]) >= 128:
            length, shift = length + (byte - 128 << shift), shift + 7
        return first_byte[0], self.reader.read(length + (byte << shift))

    def send_publish(self, *arguments, **options):
        self.send_bytes(encode_publish(*arguments, **options))

    def send_acknowledgement(self, first_byte, packet_id=1):
        self.send_bytes(encode_packet(first_byte, packet_id.to_bytes(2, "big")))

    def expect_acknowledgement(self, first_byte, packet_id=1):
        assert self.receive_packet() == (first_byte, packet_id.to_bytes(2, "big"))

    def send_subscribe(self, topic_filters, qos):
        filters = b"".join(encode_strings(text) + bytes([qos]) for text in topic_filters)
        self.send_bytes(encode_packet(SUBSCRIBE, b"\xff\xff" + filters))

    def add_subscription(self, topic_filter, qos):
        self.send_subscribe([topic_filter], qos)
        assert self.receive_packet() == (SUBACK, bytes([255, 255, qos]))

    def receive_publish(self):
        return decode_publish(*self.receive_packet())

    def receive_payloads_until(self, *expected_payloads, unreleased_ids=()):
        """Acts as a conforming receiver that already holds the QoS 2 packets `unreleased_ids`."""
        payloads, unreleased_ids = [], set(unreleased_ids)
        missing_payloads = set(expected_payloads)
        while missing_payloads or unreleased_ids:
            first_byte, body = self.receive_packet()
            if first_byte == PUBREL:
                unreleased_ids.discard(int.from_bytes(body, "big"))
                self.send_bytes(encode_packet(PUBCOMP, body))
                continue
            publish = decode_publish(first_byte, body)
            if publish.packet_id not in unreleased_ids:
                payloads.append(publish.payload)
                missing_payloads.discard(publish.payload)
            if publish.qos == 2:
                unreleased_ids.add(publish.packet_id)
            if publish.qos:
                self.send_acknowledgement([PUBACK, PUBREC][publish.qos - 1], publish.packet_id)
        return payloads

    def exchange_ping(self):
        self.send_bytes(encode_packet(PINGREQ))
        assert self.receive_packet() == (PINGRESP, b"")

    def close_socket(self):
        self.reader.close()
        self.socket.close()


def decode_publish(first_byte, body):
    assert first_byte & 0xF0 == PUBLISH, (first_byte, body)
    qos, topic_end = first_byte >> 1 & 3, 2 + int.from_bytes(body[:2], "big")
    payload_start = topic_end + (2 if qos else 0)
    packet_id = int.from_bytes(body[topic_end:payload_start], "big")
    topic, payload = body[2:topic_end].decode(), body[payload_start:].decode()
    return Publish(topic, payload, qos, packet_id, bool(first_byte & 8))
