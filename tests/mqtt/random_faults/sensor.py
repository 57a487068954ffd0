"""A QoS 2 publisher with a persistent session and no message IDs.

It is not paho, which publishes a released message again after a failed attempt to reconnect.
"""

import contextlib
import random
import threading

from raw_client import CONNACK, PUBCOMP, PUBREC, PUBREL, RawClient, encode_connect

from .history import History, SensorHistory
from .proxy import Proxy

MAX_IN_FLIGHT_COUNT = 5


class Sensor:
    def __init__(
        self, token: str, history: History, proxy: Proxy, generator: random.Random
    ) -> None:
        self.token, self.history, self.proxy, self.random = token, history, proxy, generator
        self.record = SensorHistory(proxy.name)
        history.sensors.append(self.record)
        # The value of each unfinished exchange by packet ID, or None after its PUBREC.
        self.exchanges: dict[int, int | None] = {}

    def run_connections(self, is_stopped: threading.Event) -> None:
        while not is_stopped.wait(self.random.uniform(0, 0.3)):
            # `RawClient` raises IndexError at a truncated header.
            with contextlib.suppress(OSError, IndexError), contextlib.ExitStack() as stack:
                client = RawClient(self.proxy.port)
                stack.callback(client.close_socket)
                self.resume_session(client)
                self.finish_exchanges(client)
                while not is_stopped.wait(self.random.uniform(0, 1)):
                    if self.proxy.is_lossy.is_set():
                        self.start_exchanges(client)
                        self.finish_exchanges(client)

    def resume_session(self, client: RawClient) -> None:
        client.send_bytes(encode_connect(self.token, self.record.client_id))
        first_byte, (flags, return_code) = receive_acknowledgement(client)
        assert first_byte == CONNACK
        if return_code:
            raise ConnectionRefusedError(f"CONNACK has return code {return_code}")
        if self.record.completed_count and not flags:
            self.history.lost_session_ids.append(self.record.client_id)
        for packet_id in self.exchanges:
            self.send_next_packet(client, packet_id, is_duplicate=True)

    def start_exchanges(self, client: RawClient) -> None:
        """Reuses the packet IDs at once, so that a stale one at the server loses a message."""
        for packet_id in range(1, self.random.randint(1, MAX_IN_FLIGHT_COUNT) + 1):
            self.exchanges[packet_id] = self.record.sent_count
            self.record.sent_count += 1
            self.send_next_packet(client, packet_id)

    def finish_exchanges(self, client: RawClient) -> None:
        while self.exchanges:
            first_byte, body = receive_acknowledgement(client)
            packet_id = int.from_bytes(body, "big")
            assert first_byte == (PUBCOMP if self.exchanges[packet_id] is None else PUBREC)
            if first_byte == PUBREC:
                self.exchanges[packet_id] = None
                self.send_next_packet(client, packet_id)
            else:
                del self.exchanges[packet_id]
                self.record.completed_count += 1

    def send_next_packet(
        self, client: RawClient, packet_id: int, is_duplicate: bool = False
    ) -> None:
        if (value := self.exchanges[packet_id]) is None:
            client.send_acknowledgement(PUBREL, packet_id)
        else:
            topic = f"cells/recorder/{self.record.client_id}/record"
            client.send_publish(topic, value, 2, packet_id, is_duplicate)


def receive_acknowledgement(client: RawClient) -> tuple[int, bytes]:
    packet = client.receive_packet()
    if packet is None or len(packet[1]) < 2:
        raise ConnectionResetError("the stream ended before a complete acknowledgement")
    return packet
