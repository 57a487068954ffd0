"""An unavailable destination must not block a healthy cell whose outbox it has filled."""

import time

from support import wait_until

SOURCE = """export const readOnly = ["getPump"];
export default {
  start(cell, log) { cell.state.put("log", log); cell.state.put("pump", "ON"); },
  report(cell, count) {
    for (let i = 0; i < count; i++) cell.send(cell.state.get("log"), "emit", []);
  },
  stop(cell) { cell.state.put("pump", "OFF"); },
  regulate(cell, stopTime) {
    if (Date.now() >= stopTime) this.stop(cell);
    this.report(cell, 128);
  },
  startRegulator(cell) {
    cell.setTimer("regulate", { periodMs: 100, payload: Date.now() + 6000 });
  },
  getPump: (cell) => cell.state.get("pump"),
};"""


def start_outage(swarm):
    """Kills the majority of a log cell, and returns a healthy cell that reports to it."""
    swarm.deploy_source("doser", SOURCE)
    nodes = swarm.nodes[2:5]
    name = swarm.find_recorder(lambda replicas: all(node in replicas for node in nodes))
    for cell in (f"doser/{index}" for index in range(100)):
        swarm.call_method(cell, "start", f"recorder/{name}")
        if any(node not in swarm.list_replicas(cell) for node in nodes):
            swarm.kill_nodes(nodes)
            return cell
    raise AssertionError("none of 100 cells keeps its majority")


def check_pump_stops(swarm, cell):
    deadline = time.monotonic() + 13
    while swarm.call_method(cell, "getPump") != "OFF":
        assert time.monotonic() < deadline, "the pump is still on after 13 s"
        time.sleep(0.2)


def test_reading_for_a_full_outbox_does_not_block_a_stop(swarm, connect_raw):
    client = connect_raw("panel", is_clean=True)
    cell = start_outage(swarm)
    for _ in range(16):
        swarm.call_method(cell, "report", 64)
    client.send_publish(f"cells/{cell}/report", 1, qos=1, packet_id=1)
    client.send_publish(f"cells/{cell}/stop", 0, qos=1, packet_id=2)
    check_pump_stops(swarm, cell)


def test_reading_beyond_the_reserve_is_reported_and_does_not_block_a_stop(swarm, connect_raw):
    client = connect_raw("panel", is_clean=True)
    cell = start_outage(swarm)
    for packet_id in range(1, 12):
        client.send_publish(f"cells/{cell}/report", 256, qos=1, packet_id=packet_id)
    client.send_publish(f"cells/{cell}/stop", 0, qos=1, packet_id=12)
    wait_until(lambda: swarm.call_method(cell, "getPump") == "OFF")
    description = swarm.read_json(f"/v1/cells/{cell}")
    assert description["outbox_count"] == 10 * 256
    assert "outbox_full" in str(description["errors"])


def test_unavailable_log_does_not_stop_a_periodic_timer(swarm):
    cell = start_outage(swarm)
    swarm.call_method(cell, "startRegulator")
    check_pump_stops(swarm, cell)
