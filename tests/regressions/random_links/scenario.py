"""Rounds that each change filters and routes during one fault, and wait for their events in it."""

import contextlib
import itertools
import random
import threading
import time
from pathlib import Path

from fault_swarm import cut_links, drop_packets
from raw_client import (
    DISCONNECT,
    PUBACK,
    PUBCOMP,
    PUBLISH,
    PUBREC,
    PUBREL,
    SUBACK,
    RawClient,
    decode_publish,
    encode_packet,
)
from support import pause_nodes, wait_until

from .checks import MAX_DELAY_SECONDS, Event, Publish, Subscription, list_missing_events

CELL_COUNT = 4


class Relay(RawClient):
    """A conforming receiver with a clean session, whose thread records each message."""

    def __init__(self, port, token, subscription):
        super().__init__(port)
        self.subscription, self.has_suback = subscription, threading.Event()
        self.open_session(token, subscription.name, is_clean=True)
        self.socket.settimeout(None)
        threading.Thread(target=self.receive_messages, daemon=True).start()

    def receive_messages(self):
        with contextlib.suppress(OSError):
            while packet := self.receive_packet():
                if packet[0] == SUBACK:
                    self.has_suback.set()
                elif packet[0] & 0xF0 == PUBLISH:
                    publish = decode_publish(*packet)
                    self.subscription.deliveries.append((publish.payload, time.monotonic()))
                    if publish.qos:
                        self.send_acknowledgement(PUBACK, publish.packet_id)


class Scenario:
    """Relays use `relay_node`. Calls use the last node. No fault stops either."""

    def __init__(self, swarm, connect_raw, seed):
        self.swarm, self.connect_raw, self.random = swarm, connect_raw, random.Random(seed)
        self.relay_node, self.other_nodes = swarm.nodes[0], swarm.nodes[1:-1]
        self.events, self.subscriptions, self.publishes, self.relays = [], [], [], []
        self.numbers = itertools.count()
        swarm.run_command("deploy --type valve", Path(__file__).with_name("valve.js"))
        self.cells = [
            swarm.find_recorder(lambda replicas: replicas[0] in self.other_nodes)
            for _ in range(CELL_COUNT)
        ]

    def run_rounds(self):
        faults = [self.cut_host_link, self.cut_host_link_one_way, self.pause_minority]
        self.random.shuffle(faults)
        for inject_fault in faults:
            self.run_round(inject_fault)
            self.resend_publish(is_locked=True)
            self.resend_publish(is_locked=False)

    def draw_host(self):
        hosts = [self.swarm.list_replicas(f"recorder/{cell}")[0] for cell in self.cells]
        return self.random.choice([h for h in hosts if h in self.other_nodes] or self.other_nodes)

    def cut_host_link(self):
        return cut_links([self.draw_host()], [self.relay_node])

    def cut_host_link_one_way(self):
        return cut_links([self.draw_host()], [self.relay_node], is_one_way=True)

    def pause_minority(self):
        return pause_nodes(self.random.sample(self.other_nodes, 2))

    def run_round(self, inject_fault):
        """Each round has its own event names. Its relays are checked until its end."""
        command, value = (f"{kind}{next(self.numbers)}" for kind in ["dose", "power"])
        first_index = len(self.events)
        self.add_relay(f"cells/recorder/+/events/{command}", self.cells, command)
        self.add_relay(f"cells/recorder/+/events/{value}", self.cells, value)
        routed = self.add_relay(f"{command}/#", self.cells, command)
        self.emit_events(command, is_command=True)
        with inject_fault():
            cell = self.random.choice(self.cells)
            changes = [
                lambda: self.add_relay(f"cells/recorder/+/events/{command}", self.cells, command),
                lambda: self.add_relay(f"cells/recorder/{cell}/events/{command}", [cell], command),
                lambda: self.add_route(routed, command),
            ]
            self.random.shuffle(changes)
            for apply_change in changes:
                # The order of a command and a start is exact only to the skew of the clocks.
                time.sleep(self.random.uniform(0.3, 0.6))
                apply_change()
                self.emit_events(command, is_command=True)
            self.emit_events(value, is_command=False)
            events, deadline = self.events[first_index:], time.monotonic() + MAX_DELAY_SECONDS
            while time.monotonic() < deadline and any(
                list_missing_events(relay.subscription, events) for relay in self.relays
            ):
                time.sleep(0.05)
        # A repeat can follow the end of the fault.
        time.sleep(1)
        while self.relays:
            self.relays.pop().send_bytes(encode_packet(DISCONNECT))

    def add_relay(self, topic_filter, cells, event_name):
        streams = [f"{cell}/{event_name}" for cell in cells]
        subscription = Subscription(f"relay-{next(self.numbers)}", streams, 0, 0)
        relay = Relay(self.swarm.get_port(0), self.swarm.token, subscription)
        subscription.name += f" ({topic_filter})"
        subscription.start_time = time.monotonic()
        relay.send_subscribe([topic_filter], 1)
        wait_until(relay.has_suback.is_set)
        subscription.end_time = time.monotonic()
        self.subscriptions.append(subscription)
        self.relays.append(relay)
        return subscription

    def add_route(self, subscription, event_name):
        subscription.start_time = time.monotonic()
        route = f"--topic {event_name}/{{cell}} --cell recorder/{{cell}} --event {event_name}"
        self.swarm.run_command(f"route add {event_name} --timeout 30 {route}")
        subscription.end_time = time.monotonic()

    def emit_events(self, name, is_command):
        for cell in self.random.sample(self.cells, len(self.cells)):
            number, start_time = next(self.numbers), time.monotonic()
            self.swarm.emit_events(cell, (name, number, {"retain": not is_command}))
            event = Event(f"{cell}/{name}", str(number), is_command, start_time, time.monotonic())
            self.events.append(event)

    def resend_publish(self, is_locked):
        """Loses the node's packets to a sensor, which resends once the lock has changed."""
        number = next(self.numbers)
        cell, client_id = f"valve/{number}", f"sensor-{number}"
        first_index, second_index = self.random.choices(range(len(self.swarm.nodes)), k=2)
        self.swarm.call_method(cell, "setLock", is_locked)
        sensor = self.connect_raw(client_id, first_index)
        complete_publish(sensor, f"cells/{cell}/list", "null", packet_id=1)
        with drop_packets(f"tcp dport {sensor.socket.getsockname()[1]}"):
            sensor.send_publish(f"cells/{cell}/start", number, qos=2, packet_id=2)
            wait_until(
                lambda: (
                    self.swarm.count_drops(f"{cell}/")["handler_error"]
                    or self.swarm.call_method(cell, "list")
                )
            )
            time.sleep(self.random.uniform(0.3, 1.2))
            self.swarm.call_method(cell, "setLock", False)
            sensor = self.connect_raw(client_id, second_index)
            complete_publish(sensor, f"cells/{cell}/start", number, packet_id=2, is_duplicate=True)
        count = len(self.swarm.call_method(cell, "list"))
        self.publishes.append(Publish(str(number), 0 if is_locked else 1, count))


def complete_publish(client, topic, payload, packet_id, is_duplicate=False):
    client.send_publish(topic, payload, qos=2, packet_id=packet_id, is_duplicate=is_duplicate)
    client.expect_acknowledgement(PUBREC, packet_id)
    client.send_acknowledgement(PUBREL, packet_id)
    client.expect_acknowledgement(PUBCOMP, packet_id)
