"""A client clock that is being slewed must not turn fresh events into their fallbacks."""

import json
import os
import subprocess
import sys
from pathlib import Path

SOURCE = """export default {
  begin(cell) { cell.setTimer("dose", { periodMs: 1500 }); },
  dose(cell) { cell.emit("pump", "ON", { expiresInMs: 600, fallback: "OFF" }); },
};"""
SUBSCRIBER = """
import itertools, json, sys, cellswarm
with cellswarm.Client([sys.argv[1]], sys.argv[2]).subscribe_to_events("doser/a") as events:
    print(json.dumps([event.payload.decode() for event in itertools.islice(events, 8)]))
"""
CLIENT_PATH = Path(__file__).parents[2] / "clients/python/src"


# 1.08 is within the default `maxslewrate` of chrony, which also slews CLOCK_MONOTONIC.
def test_subscriber_with_a_slewed_clock_gets_fresh_events(start_swarm):
    swarm = start_swarm()
    swarm.deploy_source("doser", SOURCE)
    swarm.call_method("doser/a", "begin")
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    clock = {"LD_PRELOAD": str(library), "FAKETIME": "+0 x1.08"}
    output = subprocess.check_output(
        [sys.executable, "-c", SUBSCRIBER, swarm.nodes[0]["url"], swarm.token],
        env={**os.environ, **clock, "PYTHONPATH": str(CLIENT_PATH)},
        timeout=60,
    )
    payloads = json.loads(output)
    assert payloads == ['"ON"'] * 8
