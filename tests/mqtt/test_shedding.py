"""A busy node with far more device load than its peers closes the connections that lose nothing."""

import contextlib
import select
import threading
import time
from pathlib import Path

from raw_client import PINGREQ, PINGRESP, PUBACK, RawClient, encode_packet
from support import ONE_SHOT, TIMEOUT_SECONDS, run_swarm, wait_until
from version_5_client import Version5Client

MIN_CONNECTION_AGE_SECONDS = 60
RECONNECT_TIMEOUT_SECONDS = 30
BRIDGE_LEVEL = 0x84
# A round sheds one of 20 connections, and this test needs room for all that are not idle.
IDLE_CONNECTION_COUNT = 220
PING_BURST = encode_packet(PINGREQ) * 2000


@contextlib.contextmanager
def flood_with_pings(client):
    stop_event = threading.Event()

    def exchange_bursts():
        while not stop_event.is_set():
            client.send_bytes(PING_BURST)
            client.reader.read(len(PING_BURST))

    thread = threading.Thread(target=exchange_bursts)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def exchange_last_packets(clients, timeout_seconds):
    """Pings until each of `clients` gets something else. Yields the names with those packets."""
    clients, deadline = dict(clients), time.monotonic() + timeout_seconds
    while clients and time.monotonic() < deadline:
        readable = select.select([client.socket for client in clients.values()], [], [], 0.5)[0]
        for name, client in list(clients.items()):
            if client.socket not in readable:
                client.send_bytes(encode_packet(PINGREQ))
            if (packet := client.receive_packet()) != (PINGRESP, b""):
                del clients[name]
                yield name, packet


def test_sheds_only_connections_that_lose_nothing(tmp_path):
    with run_swarm(tmp_path) as swarm, contextlib.ExitStack() as stack:

        def connect_client(name, node_index=0, **options):
            client = RawClient(swarm.get_port(node_index))
            stack.callback(client.close_socket)
            client.open_session(swarm.token, name, **options)
            return client

        def connect_subscriber(name, topic_filter, qos=1, **options):
            client = connect_client(name, **options)
            client.add_subscription(topic_filter, qos)
            return client

        def connect_with_will(name, node_index=0):
            return connect_client(name, node_index, is_clean=True, will=(f"tele/{name}/LWT", "1"))

        swarm.run_command("deploy --type lamp", Path(__file__).with_name("recorder.js"))
        movable = {
            "moving": connect_with_will("moving"),
            "vanishing": connect_with_will("vanishing"),
            "persistent": connect_subscriber("persistent", "valve/persistent"),
            "lamp": connect_subscriber("lamp", "cells/lamp/a/events/#", is_clean=True),
            "version-5": Version5Client(swarm.get_port(0), swarm.token, "version-5"),
        }
        stack.callback(movable["version-5"].close_socket)
        swarm.emit_events("clean", ["open", "earlier", ONE_SHOT])
        unmovable = {
            "clean": connect_subscriber("clean", "valve/clean", is_clean=True),
            "qos-0": connect_subscriber("qos-0", "valve/qos-0", qos=0),
            "pattern": connect_subscriber("pattern", "cells/lamp/+/events/#"),
            "pump": connect_subscriber("pump", "valve/pump"),
            "bridge": connect_client("bridge", level=BRIDGE_LEVEL),
            "bridge-will": connect_client("bridge-will", will=("$SYS/broker/connection/a", "0")),
            "expiring": Version5Client(
                swarm.get_port(0), swarm.token, "expiring", expiry_seconds=1
            ),
        }
        stack.callback(unmovable["expiring"].close_socket)
        unmovable["expiring"].add_subscription("valve/expiring", 1)
        swarm.emit_events("pump", ["open", "on", {"expiresInMs": 600_000, "fallback": "off"}])
        unmovable["pump"].receive_payloads_until("on")
        for index in range(IDLE_CONNECTION_COUNT):
            connect_client(f"idle-{index}", is_clean=True)
        clients = movable | unmovable
        assert not dict(exchange_last_packets(clients, MIN_CONNECTION_AGE_SECONDS - 15))

        last_packets = {}
        with flood_with_pings(connect_client("gateway")):
            for name, packet in exchange_last_packets(clients, 2 * TIMEOUT_SECONDS):
                last_packets[name] = packet
                if name == "moving":
                    for number, qos in enumerate([0, 1, 0]):
                        movable[name].send_publish("late/sensor/ph/state", number, qos)
                    movable[name].close_socket()
                elif name == "vanishing":
                    shedding_time = time.monotonic()
                if last_packets.keys() >= movable.keys():
                    break
        # libmosquitto does not connect again after a DISCONNECT.
        assert last_packets == dict.fromkeys(movable)

        wait_until(lambda: swarm.list_records("late") == [0])
        moved = connect_with_will("moving", node_index=1)
        moved.send_publish("late/sensor/ph/state", 1, qos=1, is_duplicate=True)
        moved.expect_acknowledgement(PUBACK)
        swarm.emit_events("persistent", ["open", "dose", ONE_SHOT], ["open", "end", ONE_SHOT])
        resumed = connect_client("persistent", node_index=1)
        assert resumed.receive_payloads_until("end") == ["dose", "end"]

        remaining_seconds = shedding_time + RECONNECT_TIMEOUT_SECONDS - time.monotonic()
        assert not dict(exchange_last_packets(unmovable, remaining_seconds - 5))
        assert swarm.list_records("vanishing") == []
        wait_until(lambda: swarm.list_records("vanishing") == [1])
        wait_until(lambda: swarm.read_metric("connections") == IDLE_CONNECTION_COUNT + 8)
        assert (swarm.list_records("moving"), swarm.list_records("late")) == ([], [0, 1])
        assert swarm.count_drops("late") == {"connection_closed": 2}
        assert swarm.read_metric("shed_connections_total") == len(movable)
