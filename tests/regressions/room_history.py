"""Checks what devices execute while zones are cut off, boards fail and placement rules change.

pytest collects this file only if `scripts/test-regressions` gets its path.
`CELLSWARM_TEST_SEED` and `CELLSWARM_TEST_ROUNDS` select the faults.
"""

import contextlib
import itertools
import random
import time

import pytest
from device_history import (
    CELLS,
    ROUND_COUNT,
    SEED,
    Recorder,
    count_missing_doses,
    create_devices,
    has_last_value,
    list_skipped_rinses,
    list_violations,
    read_reports,
    start_threads,
)
from support import pause_nodes, wait_until
from test_rooms import ZONES, select_zone, swarm

__all__ = ["swarm"]


def run_board_fault(swarm, room, generator, node_counts=(1, 2, 2, 5)):
    nodes = generator.sample(room.nodes, generator.choice(node_counts))
    kind, duration = generator.choice(["kill", "pause", "isolate"]), generator.choice([1, 4, 8])
    print(f"{time.monotonic():.1f} {kind} {[node['name'] for node in nodes]} for {duration} s")
    if kind == "kill":
        swarm.kill_nodes(nodes)
        time.sleep(duration)
        swarm.restart_nodes(nodes)
    else:
        with pause_nodes(nodes) if kind == "pause" else swarm.isolate_nodes(nodes):
            time.sleep(duration)


def change_rule(swarm, generator):
    scope = generator.choice(
        [f"--zone {generator.choice(ZONES)}", f"--node {generator.choice(swarm.nodes)['name']}"]
    )
    print(f"{time.monotonic():.1f} rule {scope}")
    with contextlib.suppress(RuntimeError):
        swarm.run_command(f"placement add beds --cell recorder/bed-* {scope}")


@pytest.mark.parametrize("is_roaming", [False, True], ids=["room", "roaming"])
def test_devices_execute_each_command_once_and_in_order(swarm, is_roaming):
    """With `is_roaming`, devices connect to every zone, and the cells move between zones."""
    room, generator = select_zone(swarm, ZONES[0]), random.Random(SEED)
    recorder, devices = Recorder(swarm if is_roaming else room), create_devices()
    start_threads(recorder.run_device, devices)
    try:
        wait_until(lambda: all(device.is_subscribed for device in devices))
        recorder.has_faults = True
        emitters = start_threads(recorder.run_cell, CELLS)
        for _ in range(ROUND_COUNT):
            if is_roaming:
                change_rule(swarm, generator)
                room = select_zone(swarm, generator.choice(ZONES))
            time.sleep(generator.choice([0, 2, 5]))
            print(f"{time.monotonic():.1f} cut {room.nodes[0]['zone']}")
            with swarm.isolate_nodes(room.nodes):
                time.sleep(generator.choice([0, 3, 8]))
                run_board_fault(swarm, room, generator)
                time.sleep(generator.choice([0, 3, 8]))
        recorder.has_faults = False
        wait_until(lambda: not any(thread.is_alive() for thread in emitters))
        pairs = list(itertools.product(devices, recorder.emitted.items()))
        # The checker reports a missing value.
        with contextlib.suppress(AssertionError):
            wait_until(lambda: all(has_last_value(device, *item) for device, item in pairs))
    finally:
        recorder.is_running = False
    missing_counts = {
        device.client_id: sum(
            count_missing_doses([device], *item) for item in recorder.emitted.items()
        )
        for device in devices
        if device.is_persistent and not device.group
    }
    print(
        f"seed {SEED}: {sum(map(len, recorder.emitted.values()))} events, "
        f"{sum(len(device.executions) for device in devices)} executions, "
        f"{sum(device.connection_number for device in devices)} connections, "
        f"missing doses: {missing_counts}"
    )
    reports = read_reports(swarm)
    violations = list_violations(devices, recorder.emitted, reports)
    for device in devices:
        violations += list_skipped_rinses(device, recorder, reports)
    if not is_roaming:
        violations += [f"cancelled: {id}" for id, count in missing_counts.items() if count]
    assert not violations, "\n".join(violations[:40])
