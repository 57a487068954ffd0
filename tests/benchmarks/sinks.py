"""Times sends and streams on a `dev` cluster of five nodes, and checks what the endpoint receives.

Usage: CELLSWARM_BINARY=BINARY PYTHONPATH=tests python tests/benchmarks/sinks.py CELLS DELAY_MS
The endpoint answers after DELAY_MS.
"""

import asyncio
import collections
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from dev_cluster import BINARY, run_dev_cluster
from timers import read_process_field, visit_cells

SOURCE = """const reserveNumbers = (cell, count) => {
  const first = cell.state.get("count") ?? 0;
  cell.state.put("count", first + count);
  return Array.from({ length: count }, (_, index) => first + index);
};
export default {
  page(cell, count) {
    for (const n of reserveNumbers(cell, count)) cell.send("$sink/pager", "post", [cell.name, n]);
  },
  measure(cell, count) { for (const n of reserveNumbers(cell, count)) cell.emit("reading", n); },
};"""
TIMEOUT_SECONDS = 120


class Endpoint:
    def __init__(self, delay_seconds):
        self.delay_seconds, self.is_available = delay_seconds, True
        self.counts, self.total_count = collections.Counter(), 0

    async def serve_connection(self, reader, writer):
        while True:
            try:
                header = await reader.readuntil(b"\r\n\r\n")
                body = await reader.readexactly(int(re.search(rb"-length: (\d+)", header)[1]))
            except (OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
                return writer.close()
            await asyncio.sleep(self.delay_seconds)
            if self.is_available:
                self.record_body(json.loads(body))
            status = 200 if self.is_available else 503
            writer.write(b"HTTP/1.1 %d \r\nContent-Length: 0\r\n\r\n" % status)

    def record_body(self, body):
        """Counts each cell's numbers in order, so a lost one ends the benchmark with a timeout."""
        is_send = isinstance(body, list)
        records = (
            [body] if is_send else [(item["cell"], item["payload"]) for item in body["events"]]
        )
        for cell, number in records:
            if number == self.counts[cell]:
                self.counts[cell] += 1
                self.total_count += 1


async def run_phase(cluster, endpoint, method, cells, count, outage_seconds=0):
    async def call_cell(call_method, _, cell):
        await call_method(cell, method, count)

    expected_count, start_time = endpoint.total_count + len(cells) * count, time.monotonic()
    endpoint.is_available = not outage_seconds
    await visit_cells(cluster, cells, call_cell)
    label = f"{method}: {len(cells)} calls of {count} in {time.monotonic() - start_time:.1f} s"
    if outage_seconds:
        await asyncio.sleep(outage_seconds)
        endpoint.is_available, start_time, label = (
            True,
            time.monotonic(),
            f"{label}, then an outage",
        )
    while endpoint.total_count < expected_count:
        missing_count = expected_count - endpoint.total_count
        assert time.monotonic() < start_time + TIMEOUT_SECONDS, f"{missing_count} are missing"
        await asyncio.sleep(0.02)
    seconds = time.monotonic() - start_time
    memory = max(read_process_field(node, "status", "VmHWM") for node in cluster["nodes"]) / 1024
    rate = len(cells) * count / seconds
    print(f"{label}; delivered in {seconds:.1f} s, {rate:.0f}/s; peak {memory:.0f} MiB", flush=True)


async def run_benchmark(cluster, directory, cell_count, endpoint):
    def run_command(*arguments):
        variables = {
            "CELLSWARM_URL": cluster["nodes"][0]["url"],
            "CELLSWARM_TOKEN": cluster["token"],
        }
        subprocess.run([BINARY, *arguments], env=variables, check=True, stdout=subprocess.DEVNULL)

    server = await asyncio.start_server(endpoint.serve_connection, "127.0.0.1", 0)
    url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    (directory / "bed.js").write_text(SOURCE)
    run_command("deploy", "--type", "bed", directory / "bed.js")
    run_command("sink", "add", "pager", "--url", url)
    run_command("sink", "add", "history", "--url", url, "--events", "bed/*")
    cells = [f"bed/{index}" for index in range(cell_count)]
    await run_phase(cluster, endpoint, "measure", cells, 1)
    await run_phase(cluster, endpoint, "page", cells[:1], 100)
    await run_phase(cluster, endpoint, "page", cells, 2)
    await run_phase(cluster, endpoint, "page", cells, 2, outage_seconds=15)
    await run_phase(cluster, endpoint, "measure", cells, 20)
    await run_phase(cluster, endpoint, "measure", cells, 60, outage_seconds=10)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as path, run_dev_cluster(Path(path)) as cluster:
        endpoint = Endpoint(int(sys.argv[2]) / 1000)
        asyncio.run(run_benchmark(cluster, Path(path), int(sys.argv[1]), endpoint))
