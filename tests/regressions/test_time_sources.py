"""A node that missed the replacement of the time sources must not follow the former ones."""

import time
from pathlib import Path

import pytest
from support import wait_until


def test_former_time_source_returns_with_a_wrong_clock(start_swarm):
    swarm = start_swarm()
    former_source, *others = swarm.nodes

    def get_time_status(node):
        status, body = swarm.send_request("GET", "/v1/time", node=node)
        return body if status == 200 else {}

    def restart_former_source(sources):
        swarm.restart_nodes([former_source])
        wait_until(lambda: get_time_status(former_source).get("time_sources") == sources)

    def get_write_time():
        return Path(former_source["data_dir"], "observations.dat").stat().st_mtime_ns

    swarm.run_command("time sources", former_source["name"])
    wait_until(lambda: get_time_status(former_source).get("source") == "time_sources")
    write_time = get_write_time()
    wait_until(lambda: get_write_time() > write_time)
    swarm.kill_nodes([former_source])
    sources = [node["name"] for node in others[:3]]
    swarm.run_command("time sources", *sources)
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    clock = [f"LD_PRELOAD={library}", "FAKETIME=+30d", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    former_source["command"] = ["env", *clock, *former_source["command"]]
    restart_former_source(sources)
    # A handler runs only after its node has compared its clocks with the peers'.
    swarm.find_recorder(lambda replicas: replicas[0] is former_source)
    for node in swarm.nodes:
        assert abs(get_time_status(node)["unix_ms"] / 1000 - time.time()) < 3600


@pytest.mark.parametrize("method", ["schedule", "reschedule"])
def test_cron_timer_that_is_set_again_does_not_repeat_a_fired_time(swarm, method):
    source = """const schedule = (cell, name) => cell.setTimer(name, { cron: "30 2 * * *" });
    const record = (cell, name) => cell.state.put("log", [...cell.state.get("log") ?? [], name]);
    export default {
      schedule,
      reschedule(cell, name) { cell.cancelTimer(name); schedule(cell, name); },
      dose: (cell) => record(cell, "dose"),
      marker: (cell) => record(cell, "marker"),
      getLog: (cell) => cell.state.get("log") ?? [],
      getTime: () => new Date().toISOString(),
    };"""

    def set_time(text):
        swarm.run_command(f"time set 2027-10-31T{text}:00Z --force")
        wait_until(lambda: f"10-31T{text[:4]}" in swarm.call_method("feeder/a", "getTime"))

    swarm.deploy_source("feeder", source)
    # Its local time 02:30 occurs at 00:30 and at 01:30 UTC.
    swarm.run_command("time zone Europe/Amsterdam")
    for hour, names in [("00", ["dose"]), ("01", ["dose", "marker"])]:
        set_time(f"{hour}:11")
        for name in names:
            swarm.call_method("feeder/a", method, name)
        set_time(f"{hour}:41")
        wait_until(lambda name=name: name in swarm.call_method("feeder/a", "getLog"))
    assert swarm.call_method("feeder/a", "getLog") == ["dose", "marker"]
