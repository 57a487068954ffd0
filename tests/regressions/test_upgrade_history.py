"""Devices with sessions, and cells with placement rules, through both kinds of upgrade."""

import contextlib
import os
import random
import signal

import dev_cluster
import support
from device_history import (
    CELLS,
    Recorder,
    build_route_command,
    count_missing_doses,
    create_devices,
    has_last_value,
    list_violations,
    read_reports,
    start_threads,
)
from support import wait_until
from test_rolling_upgrade import list_versions, roll_out_release, wait_for_state
from upgrades.boards import CURRENT_RELEASE, NEXT_RELEASE, Boards, repeat_in_thread
from upgrades.doses import DoseLoad

ZONE_SIZE = 5
RULE_COMMANDS = [
    "placement add recorders --cell recorder/bed-* --zone zone-1",
    "placement add beds --cell doser/bed-* --zone zone-2",
    "placement add tanks --cell doser/tank-of-* --node node-1",
]


def add_routes(swarm):
    for name in ["dose", "feed", "rinse", "level"]:
        swarm.run_command(build_route_command(name))


def list_executed_commands(devices):
    return {
        (device.client_id, execution.cell, execution.number)
        for device in devices
        for execution in list(device.executions)
        if execution.name != "level"
    }


def remove_repeats(device, commands):
    """Keeps only the first execution of each of `commands`."""
    executions, seen = [], set()
    for execution in device.executions:
        key = device.client_id, execution.cell, execution.number
        if key not in commands or key not in seen:
            executions.append(execution)
        seen.add(key)
    device.executions = executions


@contextlib.contextmanager
def check_devices(swarm, devices):
    """Sends commands to `devices`, which disconnect at random, and then checks their history.

    Yields a set for the commands whose repeats may follow later events.
    """
    recorder, repeatable_commands = Recorder(swarm), set()
    for cell in CELLS:
        swarm.emit_events(cell)
    start_threads(recorder.run_device, devices)
    try:
        wait_until(lambda: all(device.is_subscribed for device in devices))
        recorder.has_faults = True
        emitters = start_threads(recorder.run_cell, CELLS)
        yield repeatable_commands
        recorder.has_faults = False
        wait_until(lambda: not any(thread.is_alive() for thread in emitters))
        histories = recorder.emitted.items()
        wait_until(
            lambda: all(has_last_value(device, *item) for device in devices for item in histories)
        )
    finally:
        recorder.has_faults = recorder.is_running = False
    for device in devices:
        remove_repeats(device, repeatable_commands)
    assert list_violations(devices, recorder.emitted, read_reports(swarm)) == []
    # A report excuses only a group, whose members get a single attempt.
    missing_counts = {
        device.client_id: sum(count_missing_doses([device], *item) for item in histories)
        for device in devices
        if device.is_persistent and not device.group
    }
    assert not any(missing_counts.values()), missing_counts
    print(
        f"{sum(len(names) for _, names in histories)} events, "
        f"{sum(len(device.executions) for device in devices)} executions, "
        f"{sum(device.connection_number for device in devices)} connections"
    )


def wait_until_rules_hold(swarm, load):
    zones = {member["name"]: member["zone"] for member in swarm.run_command("members")["members"]}

    def list_zones(cell):
        return {zones[node["name"]] for node in swarm.list_replicas(cell)}

    wait_until(lambda: all(list_zones(f"recorder/{cell}") == {"zone-1"} for cell in CELLS))
    wait_until(lambda: all(list_zones(f"doser/{name}") == {"zone-2"} for name in load.counts))
    tanks = [f"doser/tank-of-{name}" for name in load.counts]
    wait_until(lambda: all(swarm.list_replicas(tank)[0]["name"] == "node-1" for tank in tanks))


def test_sessions_and_rules_last_through_an_upgrade_a_downgrade_and_finalize(start_swarm):
    swarm = start_swarm("--log-format=json", node_count=2 * ZONE_SIZE, zone_count=2)
    boards, load, generator = Boards(swarm), DoseLoad(swarm, cell_count=8), random.Random(1)
    add_routes(swarm)
    for command in RULE_COMMANDS:
        swarm.run_command(command)

    def crash_node():
        # The last node answers the commands.
        boards.restart_nodes([generator.choice(swarm.nodes[:-1])], signal.SIGKILL)

    with check_devices(swarm, create_devices()), load.run_clients(interval_seconds=0.5):
        roll_out_release(boards, NEXT_RELEASE, swarm.nodes)
        with repeat_in_thread(crash_node, 7):
            roll_out_release(boards, CURRENT_RELEASE, swarm.nodes)
        roll_out_release(boards, NEXT_RELEASE, swarm.nodes)
        wait_for_state(swarm, "ready")
        swarm.run_command("upgrade finalize")
        wait_until(lambda: list_versions(swarm) == {7})
        load.wait_for_doses()
        boards.restart_nodes(swarm.nodes[:2], signal.SIGKILL)
        boards.wait_until_ready(swarm.nodes)
    load.verify_counts()
    wait_until_rules_hold(swarm, load)
    print(f"{len(load.waits)} doses; the longest wait: {max(load.waits)}")


def test_sessions_last_through_the_full_restart_and_the_first_rules(start_swarm, monkeypatch):
    with monkeypatch.context() as patch:
        for module in [dev_cluster, support]:
            patch.setattr(module, "BINARY", os.environ["CELLSWARM_0_5_0_BINARY"])
        swarm = start_swarm("--log-format=json", node_count=2 * ZONE_SIZE)
        boards, load = Boards(swarm), DoseLoad(swarm, cell_count=8)
        add_routes(swarm)
    boards.install_release(swarm.nodes, CURRENT_RELEASE)
    for index, node in enumerate(swarm.nodes):
        node["command"].append(f"--zone=zone-{1 + index // ZONE_SIZE}")
    devices = [device for device in create_devices() if not device.group]
    with check_devices(swarm, devices) as repeatable, load.run_clients(interval_seconds=0.5):
        boards.run_reboot("--together")
        # 0.5.0 sends later events before it has stored the PUBACK of a command.
        repeatable |= list_executed_commands(
            device for device in devices if device.qos == 1 and device.is_persistent
        )
        for command in RULE_COMMANDS:
            swarm.run_command(command)
        wait_until_rules_hold(swarm, load)
    load.verify_counts()
