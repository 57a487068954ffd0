"""Runs one-minute timers for two periods on a `dev` cluster, and kills one node.

Each cell is stopped 2.5 periods after its start, so it must have fired exactly twice. No cell gets
a call in between. One `probe` cell per 50 `ticker` cells records its lateness in swarm time.

Usage: CELLSWARM_BINARY=BINARY PYTHONPATH=tests python tests/benchmarks/timers.py CELLS NODES
"""

import asyncio
import collections
import contextlib
import json
import os
import re
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

from dev_cluster import run_dev_cluster

from cellswarm import Client

PERIOD_SECONDS = 60
CONNECTION_COUNT = 256
RETRY_SECONDS = 60
REPOSITORY = Path(__file__).parents[2]
MODULES = {"ticker": "crates/examples/modules/ticker.wasm", "probe": "tests/benchmarks/probe.js"}


@contextlib.asynccontextmanager
async def open_connection(node, token):
    """Yields a function for idempotent calls. `Client` is too slow for the rate of the setup."""
    reader, writer = await asyncio.open_connection(*node["url"].removeprefix("http://").split(":"))

    async def call_method(cell, method, payload=None):
        body = json.dumps(payload)
        deadline = time.monotonic() + RETRY_SECONDS
        while True:
            writer.write(
                f"POST /v1/cells/{cell}/{method} HTTP/1.1\r\nHost: localhost\r\n"
                f"Authorization: Bearer {token}\r\n"
                f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
            )
            header = await reader.readuntil(b"\r\n\r\n")
            status = int(header.split()[1])
            reply = await reader.readexactly(int(re.search(rb"(?i)-length: (\d+)", header)[1]))
            if status == 200:
                return json.loads(reply or "null")
            assert status in (429, 503) and time.monotonic() < deadline, (cell, method, reply)
            await asyncio.sleep(0.1)

    with contextlib.closing(writer):
        yield call_method


async def visit_cells(cluster, cells, visit_cell):
    """Runs `visit_cell` concurrently, through every node but the one that is killed."""
    pending_cells = enumerate(cells)

    async def run_worker(worker_index):
        node = cluster["nodes"][1 + worker_index % (len(cluster["nodes"]) - 1)]
        async with open_connection(node, cluster["token"]) as call_method:
            for index, cell in pending_cells:
                await visit_cell(call_method, index, cell)

    await asyncio.gather(*map(run_worker, range(CONNECTION_COUNT)))


async def sleep_until(deadline):
    await asyncio.sleep(deadline - time.monotonic())


def read_process_field(node, file_name, field):
    text = Path(f"/proc/{node['pid']}/{file_name}").read_text()
    return int(re.search(rf"(?m)^{field}:\s+(\d+)", text)[1])


def read_counters(node):
    """Returns the CPU seconds and the bytes written. `write_bytes` overstates small overwrites."""
    tick_counts = Path(f"/proc/{node['pid']}/stat").read_text().split()[13:15]
    cpu_seconds = sum(map(int, tick_counts)) / os.sysconf("SC_CLK_TCK")
    return cpu_seconds, read_process_field(node, "io", "wchar")


async def print_usage(label, nodes, seconds):
    initial_counters = [read_counters(node) for node in nodes]
    await asyncio.sleep(seconds)
    print(f"{label}, {seconds} s, load average {os.getloadavg()[0]:.0f}:")
    for node, (initial_cpu_seconds, initial_bytes) in zip(nodes, initial_counters, strict=True):
        cpu_seconds, written_bytes = read_counters(node)
        memory = ", ".join(
            f"{field} {read_process_field(node, 'status', field) / 1024:.0f} MiB"
            for field in ["RssAnon", "VmRSS", "VmHWM"]
        )
        print(
            f"  CPU {(cpu_seconds - initial_cpu_seconds) / seconds:.0%}, {memory}, "
            f"disk writes {(written_bytes - initial_bytes) / seconds / 1e6:.2f} MB/s"
        )


def print_lateness(label, lateness_ms):
    percentiles = statistics.quantiles(lateness_ms, n=100, method="inclusive")
    print(
        f"Lateness {label}, {len(lateness_ms)} firings: min {min(lateness_ms)} ms, "
        f"p50 {percentiles[49]:.0f} ms, p99 {percentiles[98]:.0f} ms, max {max(lateness_ms)} ms"
    )


async def verify_firings(cluster, start_times, kill_time):
    firing_counts, lateness_ms = collections.Counter(), collections.defaultdict(list)
    mismatched_cells = []

    async def read_firings(call_method, _, cell):
        firings = await call_method(cell, "get")
        firing_counts[len(firings)] += 1
        if cell.startswith("probe/"):
            for number, lateness in enumerate(firings, 1):
                is_before = start_times[cell] + number * PERIOD_SECONDS < kill_time
                lateness_ms["before the kill" if is_before else "after the kill"].append(lateness)
        else:
            reply = await call_method(cell.replace("ticker/", "kv/"), "get", {"key": "ids"})
            if (reply["value"] or []) != firings:
                mismatched_cells.append((cell, firings, reply))

    await visit_cells(cluster, start_times, read_firings)
    print(f"Cells by firing count: {dict(firing_counts)}")
    print(f"Cells whose delivered sends differ from their firings: {len(mismatched_cells)}")
    for label, samples in lateness_ms.items():
        print_lateness(label, samples)
    assert firing_counts == {2: len(start_times)} and not mismatched_cells, mismatched_cells[:10]


async def run_benchmark(cluster, cell_count):
    cells = []
    for index in range(cell_count):
        cells += [f"ticker/{index}"] if index % 50 else [f"ticker/{index}", f"probe/{index}"]
    setup_time, start_times = time.monotonic(), {}

    async def start_timer(call_method, index, cell):
        await sleep_until(setup_time + PERIOD_SECONDS * index / len(cells))
        if cell.startswith("ticker/"):
            # Creates the destination of the cell's sends before the measurement.
            await call_method(cell.replace("ticker/", "kv/"), "put", {"key": "ids", "value": []})
        await call_method(cell, "start", PERIOD_SECONDS * 1000)
        start_times[cell] = time.monotonic()

    async def stop_timer(call_method, _, cell):
        await sleep_until(start_times[cell] + 2.5 * PERIOD_SECONDS)
        await call_method(cell, "stop")
        run_seconds.append(time.monotonic() - start_times[cell])

    await visit_cells(cluster, cells, start_timer)
    print(f"Started {len(cells)} timers in {time.monotonic() - setup_time:.0f} s")
    await print_usage("Before the kill", cluster["nodes"], 45)
    kill_time, run_seconds = time.monotonic(), []
    os.kill(cluster["nodes"][0]["pid"], signal.SIGKILL)
    usage_task = asyncio.create_task(print_usage("After the kill", cluster["nodes"][1:], 45))
    await sleep_until(setup_time + 2.5 * PERIOD_SECONDS)
    await visit_cells(cluster, start_times, stop_timer)
    await usage_task
    print(f"Each timer ran for {min(run_seconds):.0f} to {max(run_seconds):.0f} s")
    await verify_firings(cluster, start_times, kill_time)


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        run_dev_cluster(Path(directory), node_count=int(sys.argv[2])) as cluster,
    ):
        with Client(cluster["nodes"][0]["url"], cluster["token"], timeout=60) as client:
            for type_name, path in MODULES.items():
                client.deploy_type(type_name, (REPOSITORY / path).read_bytes())
        asyncio.run(run_benchmark(cluster, int(sys.argv[1])))
