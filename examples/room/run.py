#!/usr/bin/env python3
"""Runs the room on a local swarm, with simulated devices, until it is interrupted."""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from simulation import Endpoint, Room

BEDS = [f"{number:02}" for number in range(1, 13)]
STEP_SECONDS = 0.25
STEPS_PER_READING = 8
STEPS_PER_INSPECTION = 40
STEPS_PER_FAILURE = 240
FIRST_FAILURE_STEP = 24
PH_DRIFT_PER_STEP = 0.004
PH_DROP_PER_PUMP_STEP = 0.25


@contextlib.contextmanager
def run_cluster(binary: str, directory: Path) -> Iterator[Any]:
    """Yields the contents of cluster.json. The 12 nodes are on six power strips."""
    command = [binary, "dev", "--nodes=12", f"--data-dir={directory}"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            while not (directory / "cluster.json").exists():
                if process.poll() is not None:
                    sys.exit("`cellswarm dev` has failed")
                time.sleep(0.1)
            yield json.loads((directory / "cluster.json").read_text())
        finally:
            process.terminate()


def print_post(path: str, _key: str | None, body: Any) -> None:
    if path == "/pages":
        print(f"PAGE  {body['source']}: {body['summary']}", flush=True)
    for event in body.get("events", []):
        if event["event"] == "dose":
            milliliters, caller = event["payload"]["milliliters"], event["payload"]["caller"]
            cause = event["cause_id"]
            print(
                f"dose  {event['cell']}: {milliliters} ml for {caller}, cause {cause}", flush=True
            )


def inspect_room(room: Room) -> None:
    levels = sorted(room.panel.levels.items())
    print("panel " + " ".join(f"{bed}={ph:.1f}" for bed, ph in levels), flush=True)
    # A command prints its own error, and the next inspection repeats it.
    with contextlib.suppress(subprocess.CalledProcessError):
        for client_id in room.replace_broken_devices():
            print(f"new   {client_id} replaces a broken device", flush=True)


def simulate_beds(room: Room, duration_seconds: float) -> None:
    """The pH of each bed rises until its pump runs. The first bed starts above the alarm limit.

    Every minute, one sensor and one pump break.
    """
    levels = {bed: random.uniform(5.8, 6.5) for bed in BEDS} | {BEDS[0]: 7.8}
    end_time, step = time.monotonic() + duration_seconds, 0
    while time.monotonic() < end_time:
        for bed in BEDS:
            levels[bed] += PH_DRIFT_PER_STEP - PH_DROP_PER_PUMP_STEP * room.pumps[bed].is_on
            levels[bed] = min(max(levels[bed], 3), 9)
            if step % STEPS_PER_READING == 0:
                room.sensors[bed].publish_reading(round(random.gauss(levels[bed], 0.02), 2))
        step += 1
        if step % STEPS_PER_FAILURE == FIRST_FAILURE_STEP:
            for devices in [room.sensors, room.pumps]:
                devices[random.choice(BEDS[1:])].close_connection()
        if step % STEPS_PER_INSPECTION == 0:
            inspect_room(room)
        time.sleep(STEP_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=float("inf"), help="stop after this time")
    duration_seconds = parser.parse_args().seconds
    binary = shutil.which(os.environ.get("CELLSWARM_BINARY", "cellswarm"))
    if binary is None:
        sys.exit("put cellswarm on PATH, or set CELLSWARM_BINARY")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        contextlib.suppress(KeyboardInterrupt),
        tempfile.TemporaryDirectory() as directory,
        run_cluster(binary, Path(directory)) as cluster,
        Endpoint(print_post) as endpoint,
    ):
        room = Room(binary, cluster, endpoint.url, BEDS)
        room.call_as_operator("tank/acid", "refill", {"milliliters": 5000})
        pids = [str(node["pid"]) for node in cluster["nodes"] if node["power"] == "strip-2"]
        print(f"Dashboard: {room.urls[0]}\nTo cut the power of strip-2: kill -9 {' '.join(pids)}")
        print(f"For commands:\n  export CELLSWARM_URL={','.join(room.urls[:3])}")
        print(f"  export CELLSWARM_TOKEN={cluster['token']}  # also for the dashboard")
        print(f"  export OPERATOR_TOKEN={room.operator_token}", flush=True)
        simulate_beds(room, duration_seconds)


if __name__ == "__main__":
    main()
