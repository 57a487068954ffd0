"""Times every interface on small and large inputs, on five `dev` nodes, and verifies the results.

Each line is a label and a duration in ms. Needs the packages of clients.py.

Usage: python tests/benchmarks/interfaces.py [SECTION...], in the environment of clients.py
"""

import contextlib
import http.client
import itertools
import json
import queue
import secrets
import socket
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import paho.mqtt.client as mqtt
from dev_cluster import BINARY, run_dev_cluster
from support import TIMEOUT_SECONDS, Swarm

from cellswarm import CellswarmError, Client
from clients import create_cells, measure_typescript

DIRECTORY = Path(__file__).resolve().parent
MODULES = {"bench": "interfaces.js", "kv-ts": "../../crates/javascript/benches/cell.ts"}
PAYLOAD_SIZES = [20, 3000, 90_000, 450_000]
UNLIMITED_RATE = "--max-rate=10000000"
cell_numbers = itertools.count()


def create_text(byte_count):
    return secrets.token_urlsafe(byte_count)[:byte_count]


def print_duration(label, run_once, run_count=1):
    durations = []
    for _ in range(run_count):
        start_time = time.perf_counter()
        run_once()
        durations.append(time.perf_counter() - start_time)
    print(f"{label}: {1000 * statistics.median(durations):.1f}", flush=True)


def run_in_parallel(function, items, thread_count=32):
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


class Site:
    def __init__(self, directory, cluster):
        self.directory, self.swarm = directory, Swarm(cluster)
        self.client = Client(self.swarm.nodes[0]["url"], self.swarm.token, timeout=60)
        command = [BINARY, "key", "export-ca", "--key-file", directory / "swarm.key"]
        self.tls = ssl.create_default_context(cadata=subprocess.check_output(command, text=True))

    def create_cells(self, cell_count):
        cells = [f"bench/{next(cell_numbers)}" for _ in range(cell_count)]
        run_in_parallel(lambda cell: self.client.call(cell, "store", {"count": 0}), cells)
        return cells

    def wait_for_count(self, cell, expected_count):
        deadline = time.monotonic() + 4 * TIMEOUT_SECONDS
        while (count := self.client.call(cell, "get")) < expected_count:
            assert time.monotonic() < deadline, f"{cell} has the count {count}"
            time.sleep(0.002)
        assert count == expected_count

    def call_with_backpressure(self, cell, method, payload):
        while True:
            try:
                return self.client.call(cell, method, payload)
            except CellswarmError as error:
                if error.code != "outbox_full":
                    raise
                time.sleep(0.005)

    @contextlib.contextmanager
    def connect_device(self, node_index=0):
        """Yields a paho client with TLS, and a queue of its acknowledgements and messages."""
        device, packets = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2), queue.SimpleQueue()
        for name in ["connect", "publish", "subscribe", "message"]:
            setattr(device, f"on_{name}", lambda *values: packets.put(values[2]))
        device.username_pw_set("device", self.swarm.token)
        device.tls_set_context(self.tls)
        device.connect("127.0.0.1", self.swarm.get_port(node_index))
        device.socket().setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        device.loop_start()
        receive_packets(packets, 1)
        yield device, packets
        device.disconnect()


def receive_packets(packets, packet_count):
    return [packets.get(timeout=TIMEOUT_SECONDS) for _ in range(packet_count)]


def time_http(site):
    url = urlsplit(site.swarm.nodes[0]["url"])

    def call_method(connection, cell, method, body, expected):
        headers = {"Authorization": f"Bearer {site.swarm.token}"}
        connection.request("POST", f"/v1/cells/{cell}/{method}", body, headers)
        assert connection.getresponse().read() == expected

    def create_tls_connection():
        return http.client.HTTPSConnection(url.hostname, url.port, context=site.tls)

    def time_size(scheme, connection, size):
        [cell], body = site.create_cells(1), json.dumps(create_text(size)).encode()
        label = f"{scheme}, echo of {size} bytes"
        print_duration(label, lambda: call_method(connection, cell, "echo", body, body), 31)
        if size < 256 << 10:
            site.client.call(cell, "store", {"key": json.loads(body)})
            label = f"{scheme}, read of {size} bytes"
            print_duration(label, lambda: call_method(connection, cell, "read", '"key"', body), 31)

    for size in PAYLOAD_SIZES:
        time_size("HTTP", http.client.HTTPConnection(url.hostname, url.port), size)
        time_size("HTTPS", create_tls_connection(), size)
    [cell] = site.create_cells(1)
    label = "HTTPS, read on a new connection"
    print_duration(label, lambda: call_method(create_tls_connection(), cell, "get", "", b"0"), 31)


def time_clients(site):
    def time_size(size):
        [cell], text = site.create_cells(1), create_text(size)

        def call_with_python():
            assert site.client.call(cell, "echo", text) == text

        def call_with_command():
            command = [BINARY, "call", cell, "echo", "-", "--token", site.swarm.token]
            command += ["--url", site.swarm.nodes[0]["url"]]
            assert text in subprocess.check_output(command, input=json.dumps(text), text=True)

        print_duration(f"Python, echo of {size} bytes", call_with_python, 31)
        print_duration(f"`call`, echo of {size} bytes", call_with_command, 11)

    for size in PAYLOAD_SIZES:
        time_size(size)
    for size in [20, 3000, 90_000, 240_000]:
        [latencies_ms] = measure_typescript(site.swarm, create_cells(site.swarm, "kv-ts", 1), size)
        print(f"TypeScript, put of {size} bytes: {statistics.median(latencies_ms):.1f}")
    print_duration("Python, 3,000 new cells from 32 threads", lambda: site.create_cells(3000))
    for layout, state_kib in [("keys", 3), ("rewrite", 48)]:
        flags = f"--cells=30 --rate=100 --duration=1.5 --warm-up=0.5 --state-kb={state_kib}"
        report = site.swarm.run_command(f"bench {flags} --layout={layout}")
        print(f"Rust, {layout} of {state_kib} KiB: {report['p50_ms']:.1f}")


def time_mqtt(site):
    def connect_once():
        with site.connect_device():
            pass

    def time_publishes(size, count, qos):
        [cell], payload = site.create_cells(1), json.dumps(create_text(size))

        def publish_all():
            for _ in range(count):
                device.publish(f"cells/{cell}/count", payload, qos)
            receive_packets(packets, count)

        run_count = 31 if count == 1 else 1
        with site.connect_device() as (device, packets):
            label = f"MQTT over TLS, {count} publishes of {size} bytes at QoS {qos}"
            print_duration(label, publish_all, run_count)
        site.wait_for_count(cell, count * run_count)

    def time_events(size, call_count, event_count, subscriber_count):
        [cell], text = site.create_cells(1), create_text(size)

        def emit_all():
            for _ in range(call_count):
                site.client.call(cell, "emit", {"eventCount": event_count, "text": text})
                for _, packets in devices:
                    for message in receive_packets(packets, event_count):
                        assert json.loads(message.payload) == text

        with contextlib.ExitStack() as stack:
            indexes = range(subscriber_count)
            devices = [stack.enter_context(site.connect_device(index % 5)) for index in indexes]
            for device, packets in devices:
                device.subscribe(f"cells/{cell}/events/notice", 1)
                receive_packets(packets, 1)
            label = f"{call_count} x {event_count} events of {size} bytes to {subscriber_count}"
            print_duration(f"MQTT over TLS, {label}", emit_all)

    print_duration("MQTT over TLS, connection", connect_once, 21)
    for size, count, qos in [(20, 1, 1), (20, 1, 2), (62_000, 1, 1)]:
        time_publishes(size, count, qos)
    for size, count, qos in [(20, 3000, 1), (20, 1000, 2), (3000, 1000, 1), (62_000, 100, 1)]:
        time_publishes(size, count, qos)
    for arguments in [(20, 100, 1, 1), (20, 20, 50, 1), (7000, 50, 3, 1), (20, 30, 1, 40)]:
        time_events(*arguments)


def time_sends(site):
    def time_fan_out(size, call_count, send_count, destination_count):
        [source, *destinations] = site.create_cells(1 + destination_count)
        cycle, text = itertools.cycle(destinations), create_text(size)

        def send_all():
            for _ in range(call_count):
                payload = {"destinations": list(itertools.islice(cycle, send_count)), "text": text}
                site.call_with_backpressure(source, "sendToAll", payload)
            count = call_count * send_count // destination_count
            run_in_parallel(lambda cell: site.wait_for_count(cell, count), destinations, 4)

        label = f"{call_count * send_count} sends of {size} bytes to {destination_count} cells"
        print_duration(label, send_all)

    for arguments in [(20, 1, 1, 1), (20, 20, 250, 1), (7000, 60, 15, 1), (20, 8, 250, 250)]:
        time_fan_out(*arguments)
    time_fan_out(7000, 60, 15, 30)
    chain = site.create_cells(150)

    def forward_message():
        site.client.call(chain[0], "forward", chain[1:])
        site.wait_for_count(chain[-1], 1)

    print_duration("A chain of 150 sends", forward_message)


def time_timers(site):
    for cell_count, timer_count, size in [(1, 1, 20), (1, 240, 20), (1, 15, 7000), (1500, 2, 20)]:
        cells = site.create_cells(cell_count)
        due_time = time.time() + 1 + cell_count / 400
        names = [str(index) for index in range(timer_count)]
        payload = {"names": names, "at": round(due_time * 1000), "text": create_text(size)}
        run_in_parallel(
            lambda cell, payload=payload: site.client.call(cell, "setTimers", payload), cells
        )
        time.sleep(due_time - time.time())
        # Reading every cell would take longer than their timers.
        for cell in cells[:: cell_count // 30 + 1]:
            site.wait_for_count(cell, timer_count)
        label = f"{timer_count} timers of {size} bytes in {cell_count} cells, until the last"
        print(f"{label}: {1000 * (time.time() - due_time):.1f}")
        run_in_parallel(lambda cell, count=timer_count: site.wait_for_count(cell, count), cells)


def time_backups(_):
    def time_shape(cell_count, key_count, size):
        label = f"{cell_count} cells with {key_count} values of {size} bytes"
        entries = {f"k{index}": create_text(size) for index in range(key_count)}
        with tempfile.NamedTemporaryFile() as file:
            with run_site() as site:
                cells = [f"bench/{index}" for index in range(cell_count)]
                run_in_parallel(lambda cell: site.client.call(cell, "store", entries), cells, 8)
                arguments = [f"{file.name}.backup", UNLIMITED_RATE]
                print_duration(
                    f"Backup, {label}", lambda: site.swarm.run_command("backup", *arguments)
                )
            with run_site(modules={}) as site:
                print_duration(
                    f"Restore, {label}", lambda: site.swarm.run_command("restore", *arguments)
                )
                assert site.client.call(cells[-1], "read", "k0") == entries["k0"]
            Path(arguments[0]).unlink()

    for shape in [(3, 1, 20), (6000, 1, 20), (150, 1, 240_000), (60, 3000, 50)]:
        time_shape(*shape)


@contextlib.contextmanager
def run_site(modules=MODULES):
    with tempfile.TemporaryDirectory() as directory, run_dev_cluster(Path(directory)) as cluster:
        site = Site(Path(directory), cluster)
        with site.client:
            for type_name, path in modules.items():
                site.client.deploy_type(type_name, (DIRECTORY / path).read_bytes())
            yield site


SECTIONS = {
    "http": time_http,
    "clients": time_clients,
    "mqtt": time_mqtt,
    "sends": time_sends,
    "timers": time_timers,
    "backups": time_backups,
}

if __name__ == "__main__":
    for section in sys.argv[1:] or SECTIONS:
        with run_site() as site:
            # Loads the type's code on the nodes before the measurement.
            site.create_cells(50)
            SECTIONS[section](site)
