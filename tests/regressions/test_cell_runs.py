"""Runs of handlers on real nodes."""

from pathlib import Path

from support import wait_until

TRAY = """
export const readOnly = ["getFormat", "getReply"];
export default {
  create: (cell: Cell) => cell.state.put("crop", "basil"),
  getFormat: (cell: Cell) => cell.state.get("format") ?? 1,
  poll: (cell: Cell, tray: string) => cell.send(tray, "getFormat", null, { onReply: "store" }),
  store: (cell: Cell, { destination, reply }: CellSendReply) => cell.state.put(destination, reply),
  getReply: (cell: Cell, tray: string) => cell.state.get(tray) ?? null,
};
"""
MIGRATION = """
export function migrate(cell: Cell) {
  cell.state.put("format", (cell.state.get<number>("format") ?? 1) + 1);
}
"""


def test_send_to_a_read_only_method_creates_no_cell_and_commits_no_migration(start_swarm):
    swarm = start_swarm()

    def poll_format(tray):
        swarm.call_method("tray/supervisor", "poll", tray)
        wait_until(lambda: swarm.call_method("tray/supervisor", "getReply", tray))
        return swarm.call_method("tray/supervisor", "getReply", tray)

    swarm.deploy_source("tray", TRAY)
    for tray in ("tray/deleted", "tray/upgraded"):
        swarm.call_method(tray, "create")
    swarm.run_command("cell delete tray/deleted")
    swarm.deploy_source("tray", TRAY + MIGRATION)
    assert [poll_format(f"tray/{name}") for name in ("deleted", "absent", "upgraded")] == [1, 1, 2]
    assert "format" not in str(swarm.read_json("/v1/cells/tray/upgraded/state"))
    assert swarm.call_method("tray/upgraded", "getFormat") == 2

    assert swarm.send_request("POST", "/v1/cells/tray/deleted/poll", b"5")[0] == 422
    listing = str(swarm.run_command("cell list"))
    assert "upgraded" in listing and "deleted" not in listing and "absent" not in listing


def test_retry_gets_the_error_of_a_wasm_loop_that_outlasts_its_deadline(start_swarm):
    swarm = start_swarm()
    module = Path(__file__).parents[2] / "crates/examples/modules/faulty.wasm"
    swarm.run_command("deploy --type faulty", module)
    swarm.call_method("faulty/a", "increment")

    def call_spin(timeout_ms):
        headers = {"Cell-Sender": "test", "Cell-Sequence": "1", "Cell-Timeout-Ms": timeout_ms}
        return swarm.send_request("POST", "/v1/cells/faulty/a/spin", b"null", headers)

    assert call_spin("100")[0] == 503
    status, body = call_spin("55000")
    assert status == 422 and "fuel limit" in str(body)
