"""Cells whose sends form a cycle, with full outboxes."""

import json

from support import wait_until

SOURCE = """export const readOnly = ["getCount"];
const [FACTOR, HOP_COUNT] = [%d, %d];
export default {
  link(cell, next) { cell.state.put("next", next); },
  start(cell, cells) { for (const name of cells) cell.send(name, "schedule", Date.now() + 1000); },
  schedule(cell, time) { cell.setTimer("fill", { at: time, payload: 18 }); },
  fill(cell, runCount) {
    for (let index = 0; index < 250; index++)
      cell.send(cell.state.get("next"), "forward", HOP_COUNT);
    if (runCount > 1) cell.setTimer("fill", { delayMs: 0, payload: runCount - 1 });
  },
  forward(cell, hopCount) {
    cell.state.put("count", this.getCount(cell) + 1);
    if (hopCount === 0) return;
    for (let index = 0; index < FACTOR; index++)
      cell.send(cell.state.get("next"), "forward", hopCount - 1);
  },
  getCount: (cell) => cell.state.get("count") ?? 0,
};"""
CELLS = ["ring/a", "ring/b", "ring/c"]


def start_cycle(swarm, factor, hop_count=2):
    """Each cell sends 4,500 messages around the cycle, and each hop multiplies them by `factor`."""
    swarm.deploy_source("ring", SOURCE % (factor, hop_count))
    for index, cell in enumerate(CELLS):
        swarm.call_method(cell, "link", CELLS[index - 1])
    swarm.call_method("ring/starter", "start", CELLS)


def test_cycle_of_three_cells_drains_full_outboxes(start_swarm):
    def read_min_count():
        for cell in CELLS:
            status, count = swarm.send_request("POST", f"/v1/cells/{cell}/getCount")
            if status == 200:
                counts[cell] = count
        return min(counts.values())

    swarm, counts = start_swarm(), dict.fromkeys(CELLS, 0)
    start_cycle(swarm, factor=1)
    for expected_count in range(750, 3 * 4500 + 1, 750):
        wait_until(lambda expected_count=expected_count: read_min_count() >= expected_count)
    assert counts == dict.fromkeys(CELLS, 3 * 4500)
    errors = [swarm.read_json(f"/v1/cells/{cell}")["errors"] for cell in CELLS]
    assert "outbox_full" in str(errors), "no timer had to wait for its outbox"


def test_growing_cycle_fails_sends_and_is_reported_until_a_deployment_ends_it(start_swarm):
    def get_report():
        status = swarm.read_json("/v1/status")
        assert set(status["deadlocked_cells"]) <= set(CELLS)
        return bool(status["deadlocked_cells"]), "deadlocked_sends" in json.dumps(
            status["findings"]
        )

    swarm = start_swarm()
    start_cycle(swarm, factor=8, hop_count=20)
    wait_until(lambda: get_report() == (True, True))
    errors = [swarm.read_json(f"/v1/cells/{cell}")["errors"] for cell in CELLS]
    assert "to end a deadlock" in str(errors)
    swarm.deploy_source("ring", SOURCE % (0, 0))
    wait_until(lambda: get_report() == (False, False))
