"""Each send has one effect and one callback, through faults, an upgrade and a restore."""

import copy
import time
from collections import Counter

import pytest
from send_history.checks import Call, list_violations, select_entries
from send_history.workload import CELLS, Workload, deploy_ledger, read_final_logs
from support import pause_nodes
from test_release_upgrade import restore_into_new_swarm, select_previous_binary, upgrade_nodes

# Longer than a failover and the stall timeout of a destination.
OUTAGE_SECONDS = 6
STATE_FLAG = "--max-state-kib=1024"


def check_history(swarm, calls):
    logs = read_final_logs(swarm)
    outcomes = [outcome for log in logs.values() for _, outcome in select_entries(log, "outcome")]
    print(Counter(outcomes), Counter((name[:4], call.is_applied) for name, call in calls.items()))
    assert list_violations(logs, calls) == []
    assert {"reply", "handler_error"} <= set(outcomes)


def select_majority(swarm):
    """Returns the host and two followers of a cell, apart from the node of the MQTT client."""
    return [node for node in swarm.list_replicas(CELLS[1]) if node is not swarm.nodes[-1]][:3]


def test_history_through_crashes_a_partition_and_a_pause(start_swarm):
    swarm = start_swarm(STATE_FLAG, node_count=7)
    deploy_ledger(swarm)
    workload = Workload(swarm)
    with workload.run_clients():
        swarm.kill_nodes(nodes := select_majority(swarm))
        time.sleep(OUTAGE_SECONDS)
        swarm.restart_nodes(nodes)
        workload.wait_for_calls()
        with swarm.isolate_nodes(select_majority(swarm)):
            time.sleep(OUTAGE_SECONDS)
        workload.wait_for_calls()
        with pause_nodes(select_majority(swarm)[:2]):
            time.sleep(3)
        workload.wait_for_calls()
    check_history(swarm, workload.calls)


@pytest.mark.parametrize("is_previous", [False, True], ids=["restart", "upgrade"])
def test_history_through_a_blackout_with_full_outboxes(start_swarm, monkeypatch, is_previous):
    if is_previous:
        select_previous_binary(monkeypatch)
    swarm = start_swarm(STATE_FLAG, node_count=7)
    deploy_ledger(swarm)
    workload = Workload(swarm)
    with workload.run_clients(has_publishes=False):
        swarm.kill_nodes(select_majority(swarm))
        time.sleep(2 * OUTAGE_SECONDS)
        upgrade_nodes(swarm, monkeypatch)
        workload.wait_for_calls()
    check_history(swarm, workload.calls)


@pytest.mark.parametrize("is_previous", [False, True], ids=["current", "previous"])
def test_history_through_a_backup_under_load(start_swarm, monkeypatch, is_previous):
    if is_previous:
        select_previous_binary(monkeypatch)
    swarm = start_swarm()
    deploy_ledger(swarm)
    workload, path = Workload(swarm), swarm.directory / "site.backup"
    with workload.run_clients(has_publishes=False):
        workload.wait_for_calls()
        earlier_calls = copy.deepcopy(workload.calls.copy())
        swarm.run_command("backup", path)
    later_calls = {name: Call(call.cell) for name, call in workload.calls.items()}
    swarm = restore_into_new_swarm(swarm, path, start_swarm, monkeypatch)
    check_history(swarm, later_calls | earlier_calls)


SOURCE_LOG = [
    ["call", "first", 100],
    *[["send", "b", "plain"]] * 2,
    ["timer", "first"],
    ["outcome", 1, "reply"],
    ["outcome", 2, "reply"],
]
RECEIPTS = [["receipt", "a", 1], ["receipt", "a", 2]]


@pytest.mark.parametrize(
    ("source_log", "receipts", "call", "expected"),
    [
        (SOURCE_LOG, RECEIPTS, Call("a", True), set()),
        (SOURCE_LOG, RECEIPTS[:1], Call("a"), {"receipts"}),
        (SOURCE_LOG, RECEIPTS[::-1], Call("a"), {"receipts"}),
        (SOURCE_LOG, RECEIPTS + RECEIPTS[1:], Call("a"), {"receipts"}),
        (SOURCE_LOG + SOURCE_LOG[5:], RECEIPTS, Call("a"), {"callback count"}),
        (SOURCE_LOG[:5], RECEIPTS[:1], Call("a"), {"callback count"}),
        (
            [*SOURCE_LOG[:5], ["outcome", 2, "expired"]],
            RECEIPTS,
            Call("a"),
            {"outcome", "receipts"},
        ),
        (SOURCE_LOG + SOURCE_LOG[3:4], RECEIPTS, Call("a"), {"timer count"}),
        (SOURCE_LOG, RECEIPTS, Call("a", False), {"call count"}),
        ([], [], Call("a", True), {"call count"}),
        (SOURCE_LOG, RECEIPTS, Call("a", True, 99), {"late call"}),
    ],
)
def test_checker_detects_a_corrupted_history(source_log, receipts, call, expected):
    violations = list_violations({"a": source_log, "b": receipts}, {"first": call})
    assert {violation.split(":")[0] for violation in violations} == expected
