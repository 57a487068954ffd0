"""Times samples, causes and deferred replies on a `dev` cluster of five nodes.

Usage: CELLSWARM_BINARY=BINARY PYTHONPATH=tests:tests/mqtt python tests/benchmarks/cell_features.py
It needs the Python client and paho.
"""

import json
import statistics
import subprocess
import tempfile
import time
import urllib.request
from datetime import UTC, datetime
from pathlib import Path

from dev_cluster import BINARY, run_dev_cluster
from support import Device

from cellswarm import Client

SOURCE = """export default {
  put(cell, { count }) { cell.state.put("value", Math.random()); return READ; },
  sample(cell, { count }) {
    for (let index = 0; index < count; index++) {
      cell.recordSample("s" + (index % 16), Math.round(550 + 150 * Math.random()) / 100);
    }
  },
  ask(cell, { count }) {
    cell.send("plain/tank", "echo", { id: cell.deferReply(), count }, { onReply: "answer" });
  },
  echo: (cell, { count }) => "x".repeat(count),
  answer(cell, { payload, reply }) { cell.reply(payload.id, reply); },
};"""
# The type, the method, its `count`, and the padding of the payload.
CASES = [
    ("plain", "put", 0, 0),
    ("tracked", "put", 0, 0),
    ("plain", "put", 0, 60_000),
    ("tracked", "put", 0, 60_000),
    ("plain", "sample", 1, 0),
    ("plain", "sample", 256, 0),
    ("plain", "ask", 1, 0),
    ("plain", "ask", 8000, 60_000),
]


def measure_median_ms(action, count):
    durations = []
    for _ in range(count):
        start_time = time.perf_counter()
        action()
        durations.append(1000 * (time.perf_counter() - start_time))
    return f"{statistics.median(durations):.1f}"


def fill_series(client, url, token):
    """Steps calendar time through 33 days, so that each tier of `plain/full` is full."""
    unix_time = time.time()
    for step_seconds in 760 * [3600] + 320 * [300] + 430 * [10]:
        unix_time += step_seconds
        body = json.dumps({"time": datetime.fromtimestamp(unix_time, UTC).isoformat()}).encode()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        request = urllib.request.Request(f"{url}/v1/time", body, headers, method="PUT")
        urllib.request.urlopen(request).close()
        for _ in range(2):
            client.call("plain/full", "sample", {"count": 1})


def run_benchmark(cluster):
    url, token = cluster["nodes"][0]["url"], cluster["token"]
    client = Client(url, token, timeout=30)
    device = Device(int(cluster["nodes"][0]["mqtt"].split(":")[1]), token)

    def publish_message(topic, payload):
        assert not device.publish_message(topic, payload).is_failure

    def run_command(*arguments):
        command = [BINARY, *arguments, "--url", url, "--token", token]
        subprocess.run(command, check=True, capture_output=True)

    for type_name, expression in [("plain", "null"), ("tracked", "cell.message")]:
        client.deploy_type(type_name, SOURCE.replace("READ", expression).encode())
    print("median ms: HTTP, MQTT, command")
    for type_name, method, count, padding in CASES:
        cell, payload = f"{type_name}/a", {"count": count, "padding": padding * "x"}
        text = json.dumps(payload)
        actions = [
            (lambda c=cell, m=method, p=payload: client.call(c, m, p), 100),
            (lambda t=f"cells/{cell}/{method}", p=text: publish_message(t, p), 100),
            (lambda c=cell, m=method, p=text: run_command("call", c, m, p), 10),
        ]
        print(type_name, method, count, padding, *(measure_median_ms(*pair) for pair in actions))
    fill_series(client, url, token)
    for cell, since in [("a", "60d"), ("full", "1h"), ("full", "24h"), ("full", "30d")]:
        cell = f"plain/{cell}"
        actions = [
            (lambda c=cell, s=since: client.read_history(c, "s0", since=s), 50),
            (lambda c=cell, s=since: run_command("cell", "history", c, "s0", "--since", s), 10),
        ]
        history = actions[0][0]()
        label = f"history {since}: {len(history.samples)} of {history.interval_ms} ms"
        print(label, *(measure_median_ms(*pair) for pair in actions))
    device.close_connection()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, run_dev_cluster(Path(directory)) as cluster:
        run_benchmark(cluster)
