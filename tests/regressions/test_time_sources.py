"""A node that missed the replacement of the time sources must not follow the former ones."""

import time
from pathlib import Path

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
