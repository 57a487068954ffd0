"""Times MQTT on a five-node `dev` cluster, and verifies every count.

Usage: CELLSWARM_BINARY=target/release/cellswarm PYTHONPATH=tests python tests/mqtt/benchmark.py
"""

import json
import statistics
import tempfile
import time
from pathlib import Path

from dev_cluster import run_dev_cluster
from support import Device, Swarm

ADDITION = {"key": "count", "amount": 1}
SAMPLE_COUNT = 300
BURST_COUNT = 3200


def print_latency(label, run_operation):
    run_operation()
    latencies_ms = []
    for _ in range(SAMPLE_COUNT):
        start_time = time.perf_counter()
        run_operation()
        latencies_ms.append((time.perf_counter() - start_time) * 1000)
    percentiles = statistics.quantiles(latencies_ms, n=100)
    print(f"{label}: p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms")


def print_rate(swarm, qos, cell_count):
    device = Device(swarm.get_port(-1), swarm.token)
    cells = [f"kv/rate-{qos}-{cell_count}-{index}" for index in range(cell_count)]
    for cell in cells:
        swarm.call_method(cell, "add", ADDITION)
    expected = {"value": 1 + BURST_COUNT // cell_count}
    start_time = time.perf_counter()
    for index in range(BURST_COUNT):
        # Publishes complete in order, so the last acknowledgement covers the QoS 0 publishes.
        message_qos = qos or int(index == BURST_COUNT - 1)
        topic = f"cells/{cells[index % cell_count]}/add"
        message = device.client.publish(topic, json.dumps(ADDITION), message_qos)
    message.wait_for_publish(timeout=120)
    rate = BURST_COUNT / (time.perf_counter() - start_time)
    assert all(swarm.call_method(cell, "get", {"key": "count"}) == expected for cell in cells)
    print(f"QoS {qos}, one connection, {cell_count} cells: {rate:.0f} messages/s")
    device.close_connection()


def run_benchmark(swarm):
    swarm.run_command("deploy --type recorder", Path(__file__).with_name("recorder.js"))
    device = Device(swarm.get_port(-1), swarm.token)
    print_latency("HTTP call", lambda: swarm.call_method("kv/a", "add", ADDITION))
    print_latency("QoS 1", lambda: device.publish_message("cells/kv/a/add", json.dumps(ADDITION)))
    print_latency(
        "QoS 2", lambda: device.publish_message("cells/kv/a/add", json.dumps(ADDITION), 2)
    )
    assert swarm.call_method("kv/a", "get", {"key": "count"})["value"] == 3 * (SAMPLE_COUNT + 1)

    def deliver_event():
        value = time.monotonic_ns() % 10**9
        swarm.emit_events("a", ("tick", value))
        assert device.receive_payloads(1) == [str(value)]

    print_latency("Emitting call", lambda: swarm.emit_events("a", ("other", 0)))
    device.add_subscription("cells/recorder/a/events/tick")
    print_latency("Emitting call and delivery", deliver_event)
    device.close_connection()
    for qos, cell_count in [(0, 64), (1, 64), (2, 64), (1, 1)]:
        print_rate(swarm, qos, cell_count)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, run_dev_cluster(Path(directory)) as cluster:
        run_benchmark(Swarm(cluster))
