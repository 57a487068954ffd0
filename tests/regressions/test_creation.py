"""Requests that meet a cell before its creation."""

import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from support import TIMEOUT_SECONDS, wait_until

GENERATION_SHIFT = 40


def test_a_deletion_that_found_no_cell_takes_no_effect_later(start_swarm):
    swarm = start_swarm()
    path, headers = "/v1/cells/recorder/bed", {"Cell-Sender": "setup", "Cell-Sequence": "1"}
    assert swarm.send_request("DELETE", path, headers=headers)[0] == 404
    assert swarm.run_command("cell list")["cells"] == []
    swarm.call_method("recorder/bed", "record", "targets")
    # This stands for an earlier attempt that a partition has delayed.
    assert swarm.send_request("DELETE", path, headers=headers)[0] == 404
    assert swarm.list_records("bed") == ["targets"]


def test_an_evicted_sender_gets_no_second_effect_after_a_message_without_since(start_swarm):
    swarm = start_swarm()

    def send_message(sender, sequence, since=None):
        headers = {"Cell-Sender": sender, "Cell-Sequence": sequence, "Cell-Timeout-Ms": 30_000}
        if since is not None:
            headers["Cell-Since"] = since
        body = json.dumps({"key": sender if sender == "device" else "other", "amount": 1})
        return swarm.send_request("POST", "/v1/cells/kv/a/add", body, headers)

    assert send_message("device", 1, since=0) == (200, {"value": 1})
    for index in range(1030):
        if index % 200 == 0:
            version = swarm.read_json("/v1/cells/kv/a/version")["version"]
        assert send_message(f"sender-{index}", 1, version)[0] == 200
    assert send_message("device", 2) == (200, {"value": 2})
    assert send_message("device", 1, since=0)[1].get("error") == "sequence_expired"


def test_a_cell_that_a_restored_timer_creates_has_the_new_generation(start_swarm, tmp_path):
    source = start_swarm()
    source.deploy_source(
        "plant",
        """export default {
          schedule(cell, at) { cell.setTimer("fire", { at }); },
          fire(cell) { cell.send(`plant/pump-${cell.instanceName}`, "start"); },
          start(cell) { cell.emit("pump", "ON"); },
        };""",
    )
    due_time, indexes = time.time() + 10, range(300)
    with ThreadPoolExecutor(8) as pool:
        due_ms = int(due_time * 1000)
        list(pool.map(lambda i: source.call_method(f"plant/{i}", "schedule", due_ms), indexes))
    source.run_command("backup", tmp_path / "site.backup")
    source.kill_nodes(source.nodes)
    destination = start_swarm()
    wait_until(lambda: time.time() > due_time)
    destination.run_command("restore", tmp_path / "site.backup")

    def get_version(index):
        return destination.read_json(f"/v1/cells/plant/pump-{index}/version")["version"]

    for index in indexes:
        wait_until(partial(get_version, index))
        assert get_version(index) >> GENERATION_SHIFT == 1


def test_node_full_leaves_the_outcome_of_a_message_with_an_id_unknown(start_swarm):
    # This cache leaves room for only 13,000 replicas.
    swarm = start_swarm("--memory-mib=64", "--cache-mib=20")
    deadline = time.monotonic() + 10 * TIMEOUT_SECONDS

    def fill_swarm(prefix):
        for index in itertools.count():
            path = f"/v1/cells/recorder/{prefix}-{index}/record"
            status, body = swarm.send_request("POST", path, "1")
            if status not in (0, 200, 429, 503):
                return path, status, body["error"]
            assert time.monotonic() < deadline, f"no status 507; the last reply: {status} {body}"

    with ThreadPoolExecutor(32) as executor:
        results = list(executor.map(fill_swarm, range(32)))
    assert {result[1:] for result in results} == {(507, "node_full")}
    headers = {"Cell-Sender": "panel", "Cell-Sequence": "1", "Cell-Timeout-Ms": "30000"}

    def check_node_full():
        status, body = swarm.send_request("POST", results[0][0], "1", headers)
        if status in (0, 429) or (status == 503 and body["error"] == "unavailable"):
            return False
        assert status == 503, body
        assert body["error"] == "node_full"
        return True

    wait_until(check_node_full)
