"""After a later timer, a failed `stop` still runs, and a failed `start` is parked."""

from support import wait_until

SOURCE = """
function update(cell, change) {
  const state = cell.state.get("state") ?? { isOn: false, runCount: 0 };
  change(state);
  cell.state.put("state", state);
}
function setPump(cell, isOn) {
  update(cell, (state) => { state.isOn = isOn; });
  cell.emit("pump", isOn);
}
export const readOnly = ["getState"];
export default {
  plan(cell, { isOn, later }) {
    setPump(cell, isOn);
    cell.setTimer("toggle", { delayMs: 0, payload: !isOn });
    cell.setTimer(later, { delayMs: 100 });
  },
  toggle(cell, isOn) { FAILURE; setPump(cell, isOn); },
  count(cell) { update(cell, (state) => { state.runCount++; }); },
  report(cell) { cell.state.put("isReported", true); },
  stopByEvent(cell) { cell.emit("close", true); },
  stopBySend(cell) { cell.send("doser/other", "stopByEvent"); },
  stopByCopy(cell) { cell.state.put("isInhibited", cell.state.get("state").isOn); },
  stopIfOn(cell) {
    if (cell.state.get("state").isOn) setPump(cell, false);
    cell.state.put("isFinished", true);
  },
  stopSilently(cell) { update(cell, (state) => { state.isOn = false; state.runCount++; }); },
  stopZones(cell, zone) {
    if (zone === 2) return;
    this.stopIfOn(cell);
    cell.setTimer("stopZones", { delayMs: 0, payload: 2 });
  },
  stopByReply(cell) { cell.send("doser/other", "count", null, { onReply: "stopSilently" }); },
  getState: (cell) => cell.state.get("state"),
};"""
MIGRATION = 'export function migrate(cell) { cell.state.put("format", 2); }'
# The later timer, whether the pump is on before the failed timer, and the expected `runCount`.
CASES = [
    ("count", True, 1),
    ("report", True, 0),
    ("stopByEvent", False, 0),
    ("stopBySend", False, 0),
    ("stopByCopy", False, 0),
    ("stopIfOn", False, 0),
    ("stopSilently", False, 1),
    ("stopZones", False, 0),
    ("stopByReply", False, 1),
]


def test_no_pump_stays_on_after_a_late_retry(start_swarm):
    swarm = start_swarm()
    swarm.deploy_source("doser", SOURCE.replace("FAILURE", 'throw new Error("defect")'))

    def list_timers(later):
        return swarm.read_json(f"/v1/cells/doser/{later}")["timers"]

    for later, is_on, _ in CASES:
        swarm.call_method(f"doser/{later}", "plan", {"isOn": is_on, "later": later})
    wait_until(lambda: swarm.call_method("doser/stopByReply", "getState")["runCount"] == 1)
    wait_until(lambda: all(len(list_timers(later)) == 1 for later, *_ in CASES))
    swarm.deploy_source("doser", SOURCE.replace("FAILURE", "") + MIGRATION)
    wait_until(
        lambda: all("parked" in timer.values() for case in CASES for timer in list_timers(case[0]))
    )
    for later, is_on, run_count in CASES:
        state = swarm.call_method(f"doser/{later}", "getState")
        assert state == {"isOn": False, "runCount": run_count}, later
        assert len(list_timers(later)) == (0 if is_on else 1), later
