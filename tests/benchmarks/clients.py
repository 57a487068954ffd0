"""Times the Python and TypeScript clients, MQTT and sends on a five-node `dev` cluster.

Each caller is a closed loop on its own cell. Every reply and final value is verified. Needs the
packages that `scripts/test python-client typescript-client` installs and builds.

Usage: CELLSWARM_BINARY=BINARY PYTHONPATH=tests:tests/mqtt python tests/benchmarks/clients.py
"""

import itertools
import json
import os
import secrets
import statistics
import subprocess
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from dev_cluster import run_dev_cluster
from support import Device, Swarm, wait_until

from cellswarm import CellswarmError, Client

DURATION_SECONDS = 1.5
CALLER_COUNT = 16
SENDS_PER_CALL = 100
COUNTER = {"key": "count"}
DIRECTORY = Path(__file__).resolve().parent
MODULES = {"kv-ts": "../../crates/javascript/benches/cell.ts", "probe": "probe.js"}
# Each is a cell type and `value_bytes`. 0 selects `add`; `put` also returns its value.
WORKLOADS = [("kv", 0), ("kv-ts", 0), ("kv", 64_000), ("kv-ts", 64_000)]


def create_client(swarm):
    return Client(swarm.nodes[0]["url"], swarm.token, timeout=30)


def create_cells(swarm, type_name, cell_count):
    cells = [f"{type_name}/{uuid.uuid4().hex}" for _ in range(cell_count)]
    for cell in cells:
        swarm.call_method(cell, "put", {**COUNTER, "value": 0})
    return cells


def run_callers(swarm, cells, value_bytes, call_method):
    """Returns the latencies in ms of each caller."""

    def run_caller(cell):
        latencies_ms, deadline = [], time.perf_counter() + DURATION_SECONDS
        while (start_time := time.perf_counter()) < deadline:
            if value_bytes:
                value = secrets.token_urlsafe(value_bytes * 3 // 4)
                call_method(cell, "put", {**COUNTER, "value": value}, value)
            else:
                value = len(latencies_ms) + 1
                call_method(cell, "add", {**COUNTER, "amount": 1}, value)
            latencies_ms.append((time.perf_counter() - start_time) * 1000)
        assert swarm.call_method(cell, "get", COUNTER) == {"value": value}
        return latencies_ms

    with ThreadPoolExecutor(len(cells)) as executor:
        return list(executor.map(run_caller, cells))


def measure_python(swarm, cells, value_bytes):
    def call_method(cell, method, payload, expected):
        assert client.call(cell, method, payload) == {"value": expected}

    with create_client(swarm) as client:
        return run_callers(swarm, cells, value_bytes, call_method)


def measure_typescript(swarm, cells, value_bytes):
    options = {
        "url": swarm.nodes[0]["url"],
        "token": swarm.token,
        "cells": cells,
        "valueBytes": value_bytes,
        "durationMs": DURATION_SECONDS * 1000,
    }
    command = ["node", DIRECTORY / "typescript-callers.js"]
    return json.loads(subprocess.check_output(command, input=json.dumps(options), text=True))


def measure_mqtt(swarm, cells, value_bytes):
    def call_method(cell, method, payload, _):
        topic = f"cells/{cell}/{method}"
        assert devices[cell].publish_message(topic, json.dumps(payload)) == "Success"

    devices = {cell: Device(swarm.get_port(0), swarm.token) for cell in cells}
    latencies_ms = run_callers(swarm, cells, value_bytes, call_method)
    for device in devices.values():
        device.close_connection()
    return latencies_ms


def print_summary(label, latencies_by_caller):
    latencies_ms = list(itertools.chain(*latencies_by_caller))
    rate = 1000 * len(latencies_ms) / max(map(sum, latencies_by_caller))
    percentiles = statistics.quantiles(latencies_ms, n=100, method="inclusive")
    print(f"{label}: {rate:.0f}/s, p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms")


def print_send_rate(swarm, client, pair_count):
    """Times pairs of cells from the first call until each destination has applied its last send."""

    def run_pair(destination):
        source, send_count = destination.replace("kv/", "probe/"), 0
        payload = {"destination": destination, "sendCount": SENDS_PER_CALL}
        while time.perf_counter() < start_time + DURATION_SECONDS:
            try:
                client.call(source, "sendBurst", payload)
                send_count += SENDS_PER_CALL
            except CellswarmError as error:
                if error.code != "outbox_full":
                    raise
                time.sleep(0.02)
        wait_until(lambda: client.call(destination, "get", COUNTER) == {"value": send_count})
        return send_count

    destinations = create_cells(swarm, "kv", pair_count)
    start_time = time.perf_counter()
    with ThreadPoolExecutor(pair_count) as executor:
        total_count = sum(executor.map(run_pair, destinations))
    print(f"Sends, {pair_count} pairs: {total_count / (time.perf_counter() - start_time):.0f}/s")


def run_benchmark(swarm, client):
    for type_name, path in MODULES.items():
        client.deploy_type(type_name, (DIRECTORY / path).read_bytes())
    for type_name in ["kv", "kv-ts"]:
        # Loads the type's code on the nodes before the measurement.
        create_cells(swarm, type_name, 50)
    clients = {"Python": measure_python, "TypeScript": measure_typescript, "MQTT": measure_mqtt}
    for name, measure_client in clients.items():
        for (type_name, value_bytes), count in itertools.product(WORKLOADS, [1, CALLER_COUNT]):
            cells = create_cells(swarm, type_name, count)
            label = f"{name}, {type_name}, value_bytes {value_bytes}, {count} callers"
            print_summary(label, measure_client(swarm, cells, value_bytes))
    for pair_count in [1, CALLER_COUNT]:
        print_send_rate(swarm, client, pair_count)
    print(f"Load average: {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        run_dev_cluster(Path(directory)) as cluster,
        create_client(Swarm(cluster)) as client,
    ):
        run_benchmark(Swarm(cluster), client)
