"""Subscribers that record what they receive: paho clients, and Mosquitto bridges."""

import contextlib
import math
import random
import threading
import time
from pathlib import Path

import paho.mqtt.client as mqtt
from paho.mqtt.packettypes import PacketTypes
from support import Device, build_properties, find_free_port, run_process, wait_until

from .history import Delivery, History, RelayHistory
from .proxy import Proxy
from .workload import EVENT_NAMES

FILTERS = {
    "exact": [f"cells/controller/{{cell}}/events/{name}" for name in EVENT_NAMES],
    "wildcard": ["cells/controller/{cell}/events/#"],
    "routed": [f"site/{{cell}}/{name}" for name in EVENT_NAMES],
    "pattern": [f"cells/controller/+/events/{name}" for name in EVENT_NAMES],
    "routed-pattern": ["site/#"],
}
KEEP_ALIVE_SECONDS = 10


def record_delivery(
    relay: RelayHistory, proxy: Proxy, message: mqtt.MQTTMessage, connect_time: float
) -> None:
    cell, name = message.topic.replace("/events/", "/").split("/")[-2:]
    if name in EVENT_NAMES:
        min_write_time = proxy.min_write_times[message.topic, message.payload]
        delivery = Delivery(cell, name, int(message.payload), min_write_time, connect_time)
        relay.deliveries.append(delivery)


def run_paho_relay(
    token: str,
    history: History,
    relay: RelayHistory,
    protocol: int,
    topic_filters: list[str],
    proxy: Proxy,
    generator: random.Random,
    is_stopped: threading.Event,
) -> None:
    """Reconnects until `is_stopped` is set, sometimes after a sleep."""
    if protocol == mqtt.MQTTv5:
        expiry_seconds = 86400 if relay.is_persistent else 0
        properties = build_properties(PacketTypes.CONNECT, SessionExpiryInterval=expiry_seconds)
        is_clean, options = None, {"clean_start": not relay.is_persistent, "properties": properties}
    else:
        is_clean, options = not relay.is_persistent, {}
    client = mqtt.Client(
        mqtt.CallbackAPIVersion.VERSION2,
        relay.client_id,
        clean_session=is_clean,
        protocol=protocol,
        reconnect_on_failure=False,
    )
    has_session, always_subscribes, connect_time = False, generator.random() < 0.5, 0.0

    def handle_connack(_client, _data, flags, reason, _properties) -> None:
        if reason.is_failure:
            return
        if has_session and not flags.session_present:
            history.lost_session_ids.append(relay.client_id)
        if has_session and not always_subscribes:
            relay.subscribe_time = time.monotonic()
        else:
            client.subscribe([(topic_filter, relay.qos) for topic_filter in topic_filters])

    def handle_suback(_client, _data, _packet_id, reasons, _properties) -> None:
        nonlocal has_session
        if not any(reason.is_failure for reason in reasons):
            has_session, relay.subscribe_time = relay.is_persistent, time.monotonic()

    client.on_connect, client.on_subscribe = handle_connack, handle_suback
    client.on_message = lambda _client, _data, message: record_delivery(
        relay, proxy, message, connect_time
    )
    client.username_pw_set("relay", token)
    client.connect_async("127.0.0.1", proxy.port, KEEP_ALIVE_SECONDS, **options)
    while not is_stopped.is_set():
        connect_time = time.monotonic()
        with contextlib.suppress(OSError):
            client.reconnect()
            while not is_stopped.is_set() and client.loop() == mqtt.MQTT_ERR_SUCCESS:
                pass
        relay.subscribe_time = math.inf
        sleeps = proxy.is_lossy.is_set() and generator.random() < 0.3
        is_stopped.wait(generator.uniform(1, 5) if sleeps else generator.uniform(0, 0.3))
    client.disconnect()


def run_bridge_relay(
    token: str, relay: RelayHistory, proxy: Proxy, directory: Path, is_stopped: threading.Event
) -> None:
    """The bridge has the default settings, except for its reconnect delay of up to 30 s."""
    port, log_path = find_free_port(), directory / f"{proxy.name}.log"
    configuration_path = log_path.with_suffix(".conf")
    configuration = [
        f"listener {port} 127.0.0.1",
        "allow_anonymous true",
        f"connection {proxy.name}",
        f"address 127.0.0.1:{proxy.port}",
        f"remote_clientid {relay.client_id}",
        "remote_username bridge",
        f"remote_password {token}",
        f"topic site/# in {relay.qos}",
        "restart_timeout 1",
    ]
    configuration_path.write_text("\n".join(configuration))
    connect_time = 0.0

    def handle_message(_client, _data, message: mqtt.MQTTMessage) -> None:
        nonlocal connect_time
        if not message.topic.startswith("$SYS"):
            # An empty payload only deletes the bridge's retained message.
            if message.payload:
                record_delivery(relay, proxy, message, connect_time)
        elif message.payload == b"1":
            connect_time, relay.subscribe_time = proxy.accept_time, time.monotonic()
        else:
            relay.subscribe_time = math.inf

    with run_process(["mosquitto", "-v", "-c", configuration_path], log_path):
        wait_until(lambda: "Received SUBACK" in log_path.read_text())
        device = Device(port, "", protocol=mqtt.MQTTv311)
        device.client.on_message = handle_message
        # QoS 0 shows the messages in the order in which the bridge has released them.
        device.client.subscribe([("site/#", 0), ("$SYS/broker/connection/+/state", 0)])
        is_stopped.wait()
        device.close_connection()
