"""Failed callbacks must succeed after the deployment of a fix."""

import time

import pytest
from support import wait_until

SOURCE = """export const readOnly = ["getCount"];
const requestPage = (cell, page) =>
  cell.send("pager/archive", "readPage", page, { onReply: "storePage" });
export default {
  begin(cell, count) { for (let i = 0; i < count; i++) requestPage(cell, 1); },
  readPage: () => "x".repeat(8000),
  storePage(cell, { payload }) {
    if (IS_BROKEN) throw new Error("a bug");
    if (payload === 1) requestPage(cell, 2);
    else cell.state.put("count", (cell.state.get("count") ?? 0) + 1);
  },
  getCount: (cell) => cell.state.get("count") ?? 0,
};"""


@pytest.mark.parametrize(
    "send_count",
    [120],
)
def test_failed_callbacks_that_send_again_succeed_after_a_fix(start_swarm, send_count):
    swarm = start_swarm()
    swarm.deploy_source("pager", SOURCE.replace("IS_BROKEN", "true"))
    swarm.call_method("pager/a", "begin", send_count)

    def list_timers():
        return swarm.read_json("/v1/cells/pager/a")["timers"]

    wait_until(list_timers)
    time.sleep(4)
    swarm.deploy_source("pager", SOURCE.replace("IS_BROKEN", "false"))
    deadline = time.monotonic() + 90
    while swarm.call_method("pager/a", "getCount") < send_count and time.monotonic() < deadline:
        time.sleep(0.2)
    count, timers = swarm.call_method("pager/a", "getCount"), list_timers()
    errors = [{**timer, "payload": None} for timer in timers[:1]]
    assert count == send_count, f"{count} completed; {len(timers)} timers: {errors}"
