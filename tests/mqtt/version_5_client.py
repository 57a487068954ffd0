"""A `RawClient` that publishes with MQTT 5."""

from raw_client import (
    CONNACK,
    CONNECT,
    PUBLISH,
    PUBREC,
    SUBACK,
    SUBSCRIBE,
    RawClient,
    encode_packet,
    encode_strings,
)


class Version5Client(RawClient):
    def __init__(self, port, token, client_id, is_persistent=True, expiry_seconds=3600):
        super().__init__(port)
        properties = b"\x11" + expiry_seconds.to_bytes(4, "big") if is_persistent else b""
        header = encode_strings("MQTT") + bytes([5, 0xC0, 0, 0, len(properties)]) + properties
        self.send_bytes(encode_packet(CONNECT, header + encode_strings(client_id, "", token)))
        first_byte, body = self.receive_packet()
        assert (first_byte, body[1]) == (CONNACK, 0)

    def send_publish(self, topic, payload, qos, packet_id=1, is_duplicate=False):
        body = encode_strings(topic) + packet_id.to_bytes(2, "big") + b"\0" + str(payload).encode()
        self.send_bytes(encode_packet(PUBLISH | is_duplicate << 3 | qos << 1, body))

    def add_subscription(self, topic_filter, qos):
        body = b"\0\1\0" + encode_strings(topic_filter) + bytes([qos])
        self.send_bytes(encode_packet(SUBSCRIBE, body))
        assert self.receive_packet() == (SUBACK, bytes([0, 1, 0, qos]))

    def receive_reason_code(self, first_byte=PUBREC, packet_id=1):
        received_byte, body = self.receive_packet()
        assert (received_byte, body[:2]) == (first_byte, packet_id.to_bytes(2, "big"))
        return body[2] if len(body) > 2 else 0
