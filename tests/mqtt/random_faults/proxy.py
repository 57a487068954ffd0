"""A TCP proxy that moves one client among the nodes, and interrupts its exchanges."""

import contextlib
import math
import random
import select
import socket
import threading
import time

from raw_client import CONNACK, PUBLISH, PUBREL

from .history import History

POLL_INTERVAL_MS = 100
MAX_READ_BYTES = 65536


def take_packet(buffer: bytearray) -> bytes | None:
    """Removes the first MQTT packet from `buffer`, if it is complete."""
    body_length = 0
    for index, byte in enumerate(buffer[1:5]):
        body_length += (byte & 127) << 7 * index
        if byte < 128:
            length = index + 2 + body_length
            if len(buffer) < length:
                return None
            packet = bytes(buffer[:length])
            del buffer[:length]
            return packet
    return None


class Proxy:
    """Forwards each connection to a random one of `node_ports`.

    While `is_lossy` is set, a packet starts a failure with `failure_probability`: it is dropped
    or truncated, as is all later traffic in its direction or in both, until the connection is cut.
    """

    def __init__(
        self,
        name: str,
        history: History,
        seed: int,
        node_ports: list[int],
        is_lossy: threading.Event,
        failure_probability: float,
    ) -> None:
        self.name, self.random = name, random.Random(f"{seed} proxy {name}")
        self.node_ports, self.is_lossy = node_ports, is_lossy
        self.failure_probability = failure_probability
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.history, self.accept_time, self.is_version_5 = history, 0.0, False
        # A message is identified by its topic and payload.
        self.min_write_times: dict[tuple[str, bytes], float] = {}
        self.qos_2_messages: dict[bytes, tuple[str, bytes]] = {}
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def close_listener(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                self.accept_time = time.monotonic()
                arguments = (client, random.Random(self.random.random()))
                threading.Thread(target=self.serve_client, args=arguments, daemon=True).start()

    def serve_client(self, client: socket.socket, generator: random.Random) -> None:
        node_index = generator.randrange(len(self.node_ports))
        address = ("127.0.0.1", self.node_ports[node_index])
        with contextlib.suppress(OSError), client, socket.create_connection(address) as node:
            self.history.add_trace(f"{self.name} connects to node-{node_index + 1}")
            self.forward_packets(client, node, generator)
            client.close()
            # A device that loses power leaves a half-open connection at its node.
            time.sleep(generator.choice([0, 0, 5]))

    def forward_packets(
        self, client: socket.socket, node: socket.socket, generator: random.Random
    ) -> None:
        routes = {client.fileno(): (client, node), node.fileno(): (node, client)}
        buffers = {client: bytearray(), node: bytearray()}
        blocked_sources, cut_time, poller = set(), math.inf, select.poll()
        for source in buffers:
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            poller.register(source, select.POLLIN)
        poll_time = time.monotonic()
        while time.monotonic() < cut_time:
            # Each pass empties the sockets, so new data was written after the last pass began.
            # That bound holds however long this thread waits for a CPU.
            min_write_time, poll_time = poll_time, time.monotonic()
            for descriptor, _ in poller.poll(POLL_INTERVAL_MS):
                source, destination = routes[descriptor]
                prefix = f"{'to' if source is node else 'from'} {self.name}"
                if not (data := source.recv(MAX_READ_BYTES)):
                    self.history.add_trace(f"{prefix}: end of stream")
                    return
                if len(data) == MAX_READ_BYTES:
                    poll_time = min_write_time
                buffers[source] += data
                output = bytearray()
                while packet := take_packet(buffers[source]):
                    can_fail = self.is_lossy.is_set() and not blocked_sources
                    if can_fail and generator.random() < self.failure_probability:
                        blocked_sources = {source, generator.choice([source, destination])}
                        cut_time = time.monotonic() + generator.choice([0, 0.2, 1.5])
                        output += packet[: generator.choice([0, len(packet) // 2])]
                    if source in blocked_sources:
                        self.history.add_trace(f"{prefix}: dropped {packet!r}")
                        continue
                    self.history.add_trace(f"{prefix}: forwarded {packet!r}")
                    output += packet
                    if source is node:
                        self.record_write_time(packet, min_write_time)
                destination.sendall(output)

    def record_write_time(self, packet: bytes, min_write_time: float) -> None:
        body = packet[2 if packet[1] < 128 else 3 :]
        if packet[0] == CONNACK:
            self.is_version_5 = len(body) > 2
        elif packet[0] == PUBREL and (message := self.qos_2_messages.get(body[:2])):
            self.min_write_times[message] = min_write_time
        elif packet[0] & 0xF0 == PUBLISH:
            qos, topic_end = packet[0] >> 1 & 3, 2 + int.from_bytes(body[:2], "big")
            payload_start = topic_end + (2 if qos else 0)
            if self.is_version_5:
                payload_start += 1 + body[payload_start]
            message = (body[2:topic_end].decode(), body[payload_start:])
            self.min_write_times[message] = min_write_time
            if qos == 2:
                self.qos_2_messages[body[topic_end : topic_end + 2]] = message
