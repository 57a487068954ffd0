"""A failed `start` timer must not take effect after its `stop` has succeeded."""

import time

import pytest
from support import wait_until

SOURCE = """
export default {
  schedule(cell, isCounted) {
    if (isCounted) cell.state.put("pending", 1);
    cell.setTimer("start", { delayMs: 100, payload: Date.now() + 2000 });
    cell.setTimer("stop", { delayMs: 600 });
  },
  start(cell, readyAt) {
    if (Date.now() < readyAt) throw new Error("the tank is not ready");
    cell.state.put("pending", 0);
    cell.emit("open", "ON");
  },
  stop(cell) { cell.emit("close", "OFF"); },
};"""


@pytest.mark.parametrize(
    "is_counted",
    [True],
)
def test_start_is_parked_after_its_stop(start_swarm, is_counted):
    swarm = start_swarm()
    swarm.deploy_source("valve", SOURCE)
    swarm.call_method("valve/a", "schedule", is_counted)

    def list_timers():
        return swarm.read_json("/v1/cells/valve/a")["timers"]

    wait_until(lambda: [timer["name"] for timer in list_timers()] == ["start"])
    time.sleep(5)
    assert list_timers(), "`start` emitted `open` after `stop` had emitted `close`"
