"""Counts the instructions, wire bytes and disk bytes of a reading on five nodes under callgrind.

Usage: CELLSWARM_BINARY=BINARY PYTHONPATH=tests/mqtt python unused_features.py USER NEW_DIRECTORY
USER says which cells use sinks, history, causes and the audit log: `none`, `others` or `measured`.
It needs paho, a C compiler and Valgrind 3.27.
The directory keeps the dumps of callgrind. See journal/unused-features.md.
"""

import contextlib
import json
import os
import re
import subprocess
import sys
import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from support import BINARY, Device

CELL_COUNT = 20
MESSAGE_COUNT = 500
INTERVAL_SECONDS = 0.02
WINDOW_COUNT = 3
SENSOR_SOURCE = (Path(__file__).parents[2] / "crates/load/src/device_path/sensor.ts").read_text()
FEATURE_SOURCE = SENSOR_SOURCE.replace(
    "return { value: count + 1 };",
    'cell.recordSample("temperature", temperature);'
    'cell.emit("reading", cell.message.causeId);'
    'if (count === 0) cell.send("$sink/pager", "post", {});'
    "return { value: count + 1 };",
)


class SinkHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def run_counted_cluster(directory):
    library = directory / "support.so"
    source = Path(__file__).with_name("valgrind_support.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    options = "-q --tool=callgrind --instr-atstart=no --trace-children=yes"
    # The script process crashes under Valgrind.
    options += " --trace-children-skip-by-arg=script-worker"
    command = ["valgrind", *options.split(), f"--callgrind-out-file={directory}/counts.%p"]
    command += [BINARY, "dev", "--nodes=5"]
    environment = os.environ | {"LD_PRELOAD": str(library)}
    path = directory / ".cellswarm/cluster.json"
    with subprocess.Popen(command, cwd=directory, env=environment, stdout=sys.stderr) as process:
        try:
            while not path.exists():
                assert process.poll() is None
                time.sleep(0.1)
            yield json.loads(path.read_text())
        finally:
            process.terminate()


def set_up_cells(directory, feature_user):
    def run_command(line):
        subprocess.run(
            [BINARY, *line.split(), "--timeout=120"], cwd=directory, check=True, stdout=sys.stderr
        )

    (directory / "plain.ts").write_text(SENSOR_SOURCE)
    (directory / "features.ts").write_text(FEATURE_SOURCE)
    run_command(f"deploy --type sensor {'features' if feature_user == 'measured' else 'plain'}.ts")
    if feature_user == "none":
        return
    server = ThreadingHTTPServer(("127.0.0.1", 0), SinkHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{server.server_port}"
    run_command("deploy --type other features.ts")
    run_command(f"sink add pager --url {url}")
    run_command(f"sink add archive --url {url} --events other/*")
    for index in range(CELL_COUNT):
        run_command(f'call other/{index} record {{"probe":0,"temperature":21,"timeMs":1}}')
    for line in ["client list", "audit", "query sensor/* --key statistics"]:
        run_command(line)


def publish_readings(device, count):
    """Sends one at a time, so that no two share a batch."""
    start_time = time.monotonic()
    for index in range(count):
        payload = json.dumps({"probe": 0, "temperature": 20 + index % 9, "timeMs": 1e12 + index})
        reason = device.publish_message(f"cells/sensor/{index % CELL_COUNT}/record", payload)
        assert not reason.is_failure, reason
        time.sleep(max(0, start_time + (index + 1) * INTERVAL_SECONDS - time.monotonic()))


def count_wire_bytes(cluster):
    total = 0
    for node in cluster["nodes"]:
        headers = {"Authorization": f"Bearer {cluster['token']}"}
        request = urllib.request.Request(f"{node['url']}/metrics", headers=headers)
        text = urllib.request.urlopen(request).read().decode()
        total += float(re.search(r"^cellswarm_sent_bytes_total (\S+)", text, re.M)[1])
    return total


def read_log_pages(directory):
    contents = [path.read_bytes() for path in directory.glob(".cellswarm/*/*.log-*")]
    return {it[start : start + 4096] for it in contents for start in range(0, len(it), 4096)}


def control_callgrind(pids, *command):
    processes = [
        subprocess.Popen(["vgdb", f"--pid={pid}", *command], stderr=subprocess.DEVNULL)
        for pid in pids
    ]
    assert [process.wait() for process in processes] == [0] * len(pids)


def main():
    (directory := Path(sys.argv[2]).absolute()).mkdir()
    with run_counted_cluster(directory) as cluster:
        set_up_cells(directory, sys.argv[1])
        device = Device(int(cluster["nodes"][0]["mqtt"].split(":")[1]), cluster["token"])
        publish_readings(device, MESSAGE_COUNT)
        pids = [node["pid"] for node in cluster["nodes"]]
        control_callgrind(pids, "instrumentation", "on")
        publish_readings(device, MESSAGE_COUNT)
        for window in range(1, WINDOW_COUNT + 1):
            old_pages, old_wire_bytes = read_log_pages(directory), count_wire_bytes(cluster)
            start_time = time.monotonic()
            control_callgrind(pids, "zero")
            publish_readings(device, MESSAGE_COUNT)
            control_callgrind(pids, "dump")
            duration_seconds = time.monotonic() - start_time
            dumps = [(directory / f"counts.{pid}.{window}").read_text() for pid in pids]
            totals = {
                "instructions": sum(int(re.search(r"^totals: (\d+)", it, re.M)[1]) for it in dumps),
                "wire_bytes": count_wire_bytes(cluster) - old_wire_bytes,
                # A commit is padded with zeros to whole pages.
                "log_bytes": sum(
                    len(it.rstrip(b"\0")) for it in read_log_pages(directory) - old_pages
                ),
            }
            means = {key: round(total / MESSAGE_COUNT, 1) for key, total in totals.items()}
            print(json.dumps(means | {"seconds": round(duration_seconds, 1)}), flush=True)


if __name__ == "__main__":
    main()
