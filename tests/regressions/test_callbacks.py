"""Callbacks beside a full outbox and beside a failed timer."""

import json

import pytest
from known_issues import check_known_issue, known_issue
from support import wait_until
from test_delivery_faults import find_cell

OUTBOX_SOURCE = """
export default {
  fill(cell, log) {
    for (let index = 0; index < 250; index++) cell.send(log, "record", index);
    const runCount = (cell.state.get("runCount") ?? 0) + 1;
    cell.state.put("runCount", runCount);
    if (runCount < 13) cell.setTimer("fill", { delayMs: 1, payload: log });
  },
  dose(cell, { pump, log, count }) {
    for (let index = 0; index < count; index++)
      cell.send(pump, "record", log, { onReply: "finish" });
  },
  finish(cell, { payload: log }) {
    cell.state.put("replyCount", (cell.state.get("replyCount") ?? 0) + 1);
    cell.emit("valve", "OFF");
    cell.send(log, "record", "finished");
  },
  getCount(cell, key) { return cell.state.get(key) ?? 0; },
};"""


def test_callback_commits_beside_a_stalled_destination(swarm):
    def call_doser(method, payload):
        """Returns `None` after a refusal, which the burst of sends can cause."""
        status, body = swarm.send_request("POST", f"/v1/cells/{cell}/{method}", json.dumps(payload))
        assert status in (200, 429), body
        return [body] if status == 200 else None

    failed_nodes = swarm.nodes[2:5]
    log = "recorder/" + find_cell(swarm, failed_nodes, keeps_majority=False)
    pump = "recorder/" + find_cell(swarm, failed_nodes, keeps_majority=True)
    swarm.deploy_source("doser", OUTBOX_SOURCE)
    for cell in (f"doser/{index}" for index in range(100)):
        swarm.call_method(cell, "getCount", "runCount")
        if sum(node in failed_nodes for node in swarm.list_replicas(cell)) < 3:
            break
    swarm.kill_nodes(failed_nodes)
    swarm.call_method(cell, "fill", log)
    wait_until(lambda: call_doser("getCount", "runCount") == [13])
    # The timer has stored 2,560 sends, so the last callbacks exceed their limit and reserve.
    for total in range(200, 1601, 200):
        wait_until(lambda: call_doser("dose", {"pump": pump, "log": log, "count": 200}))
        wait_until(lambda total=total: call_doser("getCount", "replyCount") == [total])


STOP_SOURCE = """
export default {
  dose(cell) {
    cell.emit("pump", "ON");
    cell.setTimer("stop", { delayMs: 0 });
  },
  stop(cell) {
    if (!cell.state.get("isReady")) throw new Error("the tank is not ready");
    cell.emit("pump", "OFF");
  },
  schedulePoll(cell, sensorCount) { cell.setTimer("poll", { delayMs: 0, payload: sensorCount }); },
  poll(cell, sensorCount) {
    for (let index = 0; index < sensorCount; index++)
      cell.send(`recorder/s${index}`, "record", 1, { onReply: "countReading" });
  },
  countReading(cell) { cell.state.put("count", (cell.state.get("count") ?? 0) + 1); },
  getCount: (cell) => cell.state.get("count"),
  setReady(cell) { cell.state.put("isReady", true); },
};"""


@pytest.mark.parametrize(
    "method",
    ["poll", pytest.param("schedulePoll", marks=known_issue("a timer's send parks a stop"))],
)
def test_unrelated_callbacks_do_not_park_a_stop(start_swarm, method):
    def list_statuses():
        return [timer["status"] for timer in swarm.read_json("/v1/cells/doser/a")["timers"]]

    swarm = start_swarm()
    swarm.deploy_source("doser", STOP_SOURCE)
    swarm.call_method("doser/a", "dose")
    wait_until(lambda: list_statuses() == ["retrying"])
    sensor_count = 8
    swarm.call_method("doser/a", method, sensor_count)
    wait_until(lambda: swarm.call_method("doser/a", "getCount") == sensor_count)
    swarm.call_method("doser/a", "setReady")
    wait_until(lambda: list_statuses() in ([], ["parked"]))
    check_known_issue(not list_statuses(), "stop is parked")
