"""A TCP proxy that moves one client among the nodes, and interrupts its exchanges."""

import contextlib
import logging
import math
import random
import select
import socket
import threading
import time

from raw_client import CONNECT

logger = logging.getLogger(__name__)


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
        self.accept_time = 0.0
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
        address = ("127.0.0.1", generator.choice(self.node_ports))
        with contextlib.suppress(OSError), client, socket.create_connection(address) as node:
            logger.debug("%s connects to node %d", self.name, self.node_ports.index(address[1]))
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
        while (timeout_seconds := min(cut_time - time.monotonic(), 60)) > 0:
            for descriptor, _ in poller.poll(timeout_seconds * 1000):
                source, destination = routes[descriptor]
                direction = "to" if source is node else "from"
                if not (data := source.recv(65536)):
                    logger.debug("%s %s: end of stream", direction, self.name)
                    return
                buffers[source] += data
                while packet := take_packet(buffers[source]):
                    can_fail = self.is_lossy.is_set() and not blocked_sources
                    if can_fail and generator.random() < self.failure_probability:
                        blocked_sources = {source, generator.choice([source, destination])}
                        cut_time = time.monotonic() + generator.choice([0, 0.2, 1.5])
                        destination.sendall(packet[: generator.choice([0, len(packet) // 2])])
                    outcome = "dropped" if source in blocked_sources else "forwarded"
                    if packet[0] != CONNECT:
                        logger.debug("%s %s: %s %r", direction, self.name, outcome, packet)
                    if source not in blocked_sources:
                        destination.sendall(packet)
