"""Stores cells with a daily timer on each of five nodes, then kills one node and restarts it.

The nodes assume 64 MiB but have no limits, so the figures show what a board would need. Further
cells have a timer of two minutes, and record its lateness.

Usage: CELLSWARM_BINARY=BINARY PYTHONPATH=tests python tests/benchmarks/idle_timers.py CELLS
"""

import asyncio
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from dev_cluster import run_dev_cluster
from timers import MODULES, REPOSITORY, print_lateness, print_usage, sleep_until, visit_cells

from cellswarm import Client

CREATION_RATE = 600
DAY_MS = 86_400_000
PROBE_PERIOD_MS = 120_000
PROBE_CELLS = [f"probe/short-{index}" for index in range(500)]


async def start_timers(cluster, cells, period_ms):
    start_time = time.monotonic()

    async def start_timer(call_method, index, cell):
        await sleep_until(start_time + index / CREATION_RATE)
        await call_method(cell, "start", period_ms)

    await visit_cells(cluster, cells, start_timer)


async def run_benchmark(cluster, cell_count):
    nodes, start_time = cluster["nodes"], time.monotonic()
    await start_timers(cluster, [f"probe/{index}" for index in range(cell_count)], DAY_MS)
    print(f"Started {cell_count} timers in {time.monotonic() - start_time:.0f} s")
    await start_timers(cluster, PROBE_CELLS, PROBE_PERIOD_MS)
    await print_usage("After the setup", nodes, 40)
    await print_usage("Idle", nodes, 40)
    os.kill(nodes[0]["pid"], signal.SIGKILL)
    await print_usage("After the kill", nodes[1:], 60)
    with subprocess.Popen(nodes[0]["command"], stderr=subprocess.DEVNULL) as process:
        try:
            nodes[0]["pid"] = process.pid
            await print_usage("After the restart", nodes, 60)
            await print_usage("Later", nodes, 60)
            lateness_ms = []

            async def read_firings(call_method, _, cell):
                firings = await call_method(cell, "get")
                assert len(firings) >= 2, (cell, firings)
                lateness_ms.append(firings)

            await visit_cells(cluster, PROBE_CELLS, read_firings)
            print_lateness("40 s after the kill", [firings[0] for firings in lateness_ms])
            print_lateness("100 s after the restart", [firings[1] for firings in lateness_ms])
        finally:
            process.kill()


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        run_dev_cluster(Path(directory), "--memory-mib=64") as cluster,
    ):
        with Client(cluster["nodes"][0]["url"], cluster["token"], timeout=60) as client:
            client.deploy_type("probe", (REPOSITORY / MODULES["probe"]).read_bytes())
        asyncio.run(run_benchmark(cluster, int(sys.argv[1])))
