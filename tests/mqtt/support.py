"""A paho client with blocking calls, and the CLI and mosquitto commands of a cluster."""

import collections
import contextlib
import json
import os
import queue
import signal
import socket
import subprocess
import time
import urllib.request
from pathlib import Path

import paho.mqtt.client as mqtt
from dev_cluster import BINARY, run_dev_cluster
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

TIMEOUT_SECONDS = 30
UNSHARE_COMMAND = ["unshare", "--map-root-user", "--net"]
ONE_SHOT = {"retain": False}
ROUTES = [
    "esphome --topic {device}/sensor/ph/state --method record",
    "presence --topic tele/{device}/LWT --method record",
    "humidity --topic tele/{device}/SENSOR --method record --field /AM2301/Humidity",
    "temperature --topic tele/{device}/SENSOR --method record --field /AM2301/Temperature",
    "power --topic cmnd/{device}/POWER --event pump --field /on --map true=ON --map false=OFF",
    "switch --topic stat/{device}/POWER --method recordText",
    "open --topic valve/{device} --event open",
    "close --topic valve/{device} --event close",
]


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, "the condition is still false at the deadline"
        time.sleep(0.05)


def build_properties(packet_type, **values):
    properties = Properties(packet_type)
    for name, value in values.items():
        setattr(properties, name, value)
    return properties


@contextlib.contextmanager
def run_process(command, log_path):
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            yield
        finally:
            process.kill()


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def stop_process(pid):
    """Returns when SIGSTOP has taken effect in every thread."""
    os.kill(pid, signal.SIGSTOP)
    tasks = Path(f"/proc/{pid}/task")
    wait_until(lambda: all("(stopped)" in path.read_text() for path in tasks.glob("*/status")))


@contextlib.contextmanager
def pause_nodes(nodes):
    try:
        for node in nodes:
            stop_process(node["pid"])
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


@contextlib.contextmanager
def run_swarm(directory, *node_flags, **options):
    """Yields a cluster with the type `recorder` and with `ROUTES`."""
    with run_dev_cluster(directory, *node_flags, **options) as cluster:
        swarm = Swarm(cluster)
        swarm.run_command("deploy --type recorder", Path(__file__).with_name("recorder.js"))
        for route in ROUTES:
            swarm.run_command(f"route add {route} --cell recorder/{{device}}")
        yield swarm


class Swarm:
    def __init__(self, cluster):
        self.token, self.nodes = cluster["token"], cluster["nodes"]

    def get_port(self, node_index):
        return int(self.nodes[node_index]["mqtt"].split(":")[1])

    def run_command(self, command, *arguments, trailing_arguments=()):
        """Returns the JSON output, or raises RuntimeError with stderr."""
        flags = ["--json", "--url", self.nodes[-1]["url"], "--token", self.token]
        result = subprocess.run(
            [BINARY, *command.split(), *arguments, *flags, *trailing_arguments],
            capture_output=True,
            text=True,
        )
        if result.returncode:
            raise RuntimeError(result.stderr)
        return json.loads(result.stdout)

    def call_method(self, cell, method, payload=None):
        return self.read_json(f"/v1/cells/{cell}/{method}", json.dumps(payload).encode())

    def read_json(self, path, body=None):
        headers = {"Authorization": f"Bearer {self.token}", "Cell-Timeout-Ms": "30000"}
        request = urllib.request.Request(self.nodes[-1]["url"] + path, body, headers)
        with urllib.request.urlopen(request) as response:
            return json.loads(response.read() or "null")

    def list_records(self, name):
        return self.call_method(f"recorder/{name}", "list")

    def emit_events(self, name, *events):
        self.call_method(f"recorder/{name}", "emit", events)

    def count_drops(self, name):
        """Counts by reason the dropped messages whose topic contains `name`."""
        counts = collections.Counter()
        for drop in self.run_command("route drops")["drops"]:
            if name in drop["topic"]:
                counts[drop["reason"]] += drop["count"]
        return counts

    def read_metric(self, name, node_index=0):
        with urllib.request.urlopen(f"{self.nodes[node_index]['url']}/metrics") as response:
            samples = dict(line.rsplit(" ", 1) for line in response.read().decode().splitlines())
        return int(samples.get(f"cellswarm_mqtt_{name}", 0))

    def build_mosquitto_command(self, command):
        program, *arguments = command.split()
        flags = ["-h", "127.0.0.1", "-p", str(self.get_port(0)), "-u", "device", "-P", self.token]
        return [program, *flags, *arguments]

    def run_mosquitto(self, command):
        arguments = self.build_mosquitto_command(command)
        return subprocess.run(arguments, capture_output=True, text=True, timeout=120)


class Device:
    """Queues the arguments of each paho callback. It never reconnects."""

    def __init__(
        self,
        port,
        token,
        protocol=mqtt.MQTTv5,
        client_id="",
        will=None,
        will_delay_seconds=0,
        max_inflight_count=20,
        transport="tcp",
        ca_file=None,
        **connect_options,
    ):
        self.client = mqtt.Client(
            mqtt.CallbackAPIVersion.VERSION2,
            client_id,
            protocol=protocol,
            reconnect_on_failure=False,
            transport=transport,
        )
        if ca_file:
            self.client.tls_set(ca_file)
        self.client.max_inflight_messages_set(max_inflight_count)
        self.callbacks = {}
        for name in ["connect", "disconnect", "message", "publish", "subscribe", "unsubscribe"]:
            calls = self.callbacks[name] = queue.SimpleQueue()
            setattr(self.client, f"on_{name}", lambda *values, calls=calls: calls.put(values[2:]))
        self.client.username_pw_set("device", token)
        if will:
            delay = build_properties(PacketTypes.WILLMESSAGE, WillDelayInterval=will_delay_seconds)
            self.client.will_set(*will, qos=1, retain=True, properties=delay)
        self.client.connect("127.0.0.1", port, **connect_options)
        if transport == "tcp":
            self.client.socket().setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.client.loop_start()
        flags, self.connect_reason, _ = self.wait_for_callback("connect")
        self.is_session_present = flags.session_present

    def wait_for_callback(self, name):
        return self.callbacks[name].get(timeout=TIMEOUT_SECONDS)

    def publish_message(self, topic, payload, qos=1, **options):
        self.client.publish(topic, payload, qos, **options)
        return self.wait_for_callback("publish")[1]

    def add_subscription(self, topic_filter, qos=1):
        self.client.subscribe(topic_filter, qos)
        return self.wait_for_callback("subscribe")[1][0]

    def receive_message(self):
        return self.wait_for_callback("message")[0]

    def receive_payloads(self, count):
        return [self.receive_message().payload.decode() for _ in range(count)]

    def wait_for_disconnection(self):
        return self.wait_for_callback("disconnect")[1]

    def close_connection(self):
        self.client.disconnect()
        # paho 2.1 fails if its thread ends between the check of `_thread` and the join.
        with contextlib.suppress(AttributeError):
            self.client.loop_stop()
