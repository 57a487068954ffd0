"""Follows the changelog's upgrade from the release in CELLSWARM_PREVIOUS_BINARY, under load."""

import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import dev_cluster
import pytest
import support
from dev_cluster import BINARY
from support import wait_until
from upgrades.doses import SOURCE

NAMES = ["a", "b", "c", "d"]


def select_previous_binary(monkeypatch):
    """Commands use the previous release until `monkeypatch.undo`."""
    for module in [dev_cluster, support]:
        monkeypatch.setattr(module, "BINARY", os.environ["CELLSWARM_PREVIOUS_BINARY"])


def upgrade_nodes(swarm, monkeypatch):
    swarm.kill_nodes(swarm.nodes)
    monkeypatch.undo()
    for node in swarm.nodes:
        node["command"][0] = BINARY
    swarm.restart_nodes(swarm.nodes)
    swarm.start_upgrade()


def restore_into_new_swarm(previous_swarm, path, start_swarm, monkeypatch):
    previous_swarm.kill_nodes(previous_swarm.nodes)
    monkeypatch.undo()
    swarm = start_swarm()
    for name in swarm.run_command("route list")["routes"]:
        swarm.run_command("route remove", name)
    swarm.run_command("restore", path)
    return swarm


@pytest.fixture
def previous_swarm(start_swarm, monkeypatch):
    select_previous_binary(monkeypatch)
    swarm = start_swarm()
    swarm.deploy_source("doser", SOURCE)
    return swarm


def send_dose(swarm, name, sequence):
    """Retries until the message is answered, and checks that it is the cell's next dose."""
    path, headers = f"/v1/cells/doser/{name}/dose", {"Cell-Sender": "a", "Cell-Sequence": sequence}

    def is_answered():
        status, body = swarm.send_request("POST", path, str(sequence), headers)
        assert status in (0, 429, 503) or (status, body) == (200, sequence)
        return status == 200

    wait_until(is_answered)


def wait_for_counts(swarm, name, count):
    wait_until(lambda: swarm.call_method(f"doser/{name}", "getCounts") == [count, count, 0])
    wait_until(lambda: swarm.call_method(f"doser/tank-of-{name}", "getCounts") == [0, 0, count])


def test_doses_timers_and_sends_take_effect_once_through_the_upgrade(previous_swarm, monkeypatch):
    swarm, counts, is_done = previous_swarm, dict.fromkeys(NAMES, 0), threading.Event()

    def send_doses(name):
        for sequence in itertools.count(1):
            send_dose(swarm, name, sequence)
            counts[name] = sequence
            if is_done.wait(0.05):
                return

    with ThreadPoolExecutor(len(NAMES)) as pool:
        results = pool.map(send_doses, NAMES)
        try:
            wait_until(lambda: min(counts.values()) >= 20)
            upgrade_nodes(swarm, monkeypatch)
            expected_count = max(counts.values()) + 20
            wait_until(lambda: min(counts.values()) >= expected_count)
        finally:
            is_done.set()
        list(results)
    for name, count in counts.items():
        wait_for_counts(swarm, name, count)


def test_a_backup_of_the_previous_release_is_restored(previous_swarm, start_swarm, monkeypatch):
    for sequence in range(1, 6):
        send_dose(previous_swarm, "a", sequence)
    path = previous_swarm.directory / "site.backup"
    previous_swarm.run_command("backup", path)
    routes = previous_swarm.run_command("route list")["routes"]
    swarm = restore_into_new_swarm(previous_swarm, path, start_swarm, monkeypatch)
    send_dose(swarm, "a", 5)
    wait_for_counts(swarm, "a", 5)
    assert swarm.run_command("route list")["routes"].keys() == routes.keys()


CALLBACK_SOURCE = """export const readOnly = ["getCount"];
export default {
  poll(cell) {
    for (let index = 0; index < 200; index++)
      cell.send("hub/sensor", "getCurve", null, { onReply: "storeCurve" });
  },
  getCurve: () => "x".repeat(8000),
  storeCurve(cell) {
    if (true) throw new Error("the callback is broken");
    cell.state.put("count", (cell.state.get("count") ?? 0) + 1);
  },
  getCount: (cell) => cell.state.get("count"),
};"""


@pytest.mark.parametrize("is_restored", [False, True], ids=["restart", "restore"])
def test_upgrade_drops_no_failed_callback(previous_swarm, start_swarm, monkeypatch, is_restored):
    swarm, path = previous_swarm, previous_swarm.directory / "site.backup"

    def count_entries():
        """Returns the numbers of callbacks and sends, or zeros without an answer."""
        status, body = swarm.send_request("GET", "/v1/cells/hub/a")
        return (len(body["timers"]), body["outbox_count"]) if status == 200 else (0, 0)

    swarm.deploy_source("hub", CALLBACK_SOURCE)
    swarm.call_method("hub/a", "poll")
    wait_until(lambda: min(count_entries()) >= 10)
    if is_restored:
        swarm.run_command("backup", path)
        swarm = restore_into_new_swarm(swarm, path, start_swarm, monkeypatch)
    else:
        upgrade_nodes(swarm, monkeypatch)
    wait_until(lambda: count_entries()[0] >= 10)
    # The outcomes in the outbox get this time to displace callbacks.
    deadline = time.monotonic() + 8
    wait_until(lambda: time.monotonic() > deadline or count_entries()[1] == 0)
    swarm.deploy_source("hub", CALLBACK_SOURCE.replace("true", "false"))
    wait_until(lambda: count_entries() == (0, 0))
    assert swarm.call_method("hub/a", "getCount") == 200
