"""Checks what an unreliable endpoint receives while nodes are killed, paused and cut off."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import pause_nodes, wait_until
from test_sinks import URL, add_sink, run_endpoint

SOURCE = """export const readOnly = ["read"];
export default {
  page(cell) {
    const number = cell.state.get("count") ?? 0;
    cell.state.put("count", number + 1);
    const options = { onReply: "record", onError: "record" };
    if (number % 3 === 0) options.expiresInMs = 1500;
    cell.send("$sink/pager", "post", { cell: cell.name, number }, options);
    cell.emit("reading", number);
  },
  record(cell, { payload, error }) {
    cell.state.put("outcomes", [...this.read(cell).outcomes, [payload.number, error ?? "reply"]]);
  },
  read: (cell) => ({ count: cell.state.get("count"), outcomes: cell.state.get("outcomes") ?? [] }),
};"""
CELLS = [f"bed/{index}" for index in range(12)]
# A cell stores the events of this many calls and failed sends, so the stream has no gap.
MAX_CALL_COUNT = 80
FAULT_SECONDS = 3


def check_history(count, outcomes, posts, accepted, readings):
    """`posts` has the number and the key of each request, and `accepted` the numbers with a 200."""
    assert sorted(number for number, _ in outcomes) == list(range(count)), "one callback per send"
    numbers, keys = ({post[index] for post in posts} for index in range(2))
    assert len(set(posts)) == len(numbers) == len(keys), "one key per send"
    assert all(number < count for number in numbers), "only committed sends leave"
    replied = [number for number in dict.fromkeys(accepted) if [number, "reply"] in outcomes]
    assert replied == sorted(replied), "sends leave in order"
    for number, outcome in outcomes:
        assert outcome == "outcome_unknown" or (outcome == "reply") == (number in accepted), number
    assert readings == list(range(count)), "each event arrives, in order"


@pytest.mark.parametrize(
    "corruption",
    [
        {"outcomes": [[0, "reply"]]},
        {"outcomes": [[0, "reply"], [1, "expired"]]},
        {"posts": [(0, "a"), (1, "a")]},
        {"posts": [(0, "a"), (1, "b"), (1, "c")]},
        {"posts": [(0, "a"), (1, "b"), (2, "c")]},
        {"accepted": [1, 0]},
        {"accepted": [0]},
        {"readings": [1, 0]},
    ],
)
def test_checker_detects_a_corrupted_history(corruption):
    history = {"count": 2, "outcomes": [[0, "reply"], [1, "reply"]], "posts": [(0, "a"), (1, "b")]}
    history |= {"accepted": [0, 1], "readings": [0, 1]}
    check_history(**history)
    with pytest.raises(AssertionError):
        check_history(**history | corruption)


def apply_faults(swarm):
    for node in swarm.nodes[:2]:
        swarm.kill_nodes([node])
        time.sleep(FAULT_SECONDS)
        swarm.restart_nodes([node])
    with pause_nodes(swarm.nodes[2:3]):
        time.sleep(FAULT_SECONDS)
    with swarm.isolate_nodes(swarm.nodes[3:]):
        time.sleep(FAULT_SECONDS)


def test_sends_and_events_survive_faults(start_swarm):
    def call_cell(cell):
        for index in range(MAX_CALL_COUNT):
            node, headers = swarm.nodes[index % 5], {"Cell-Timeout-Ms": "500"}
            swarm.send_request("POST", f"/v1/cells/{cell}/page", "null", headers, node)
            if is_finished.wait(0.15):
                return

    def read_history(cell):
        state = swarm.call_method(cell, "read")
        posts = [
            (body["number"], headers["Idempotency-Key"])
            for _, headers, body in list(endpoint.requests)
            if body.get("cell") == cell
        ]
        bodies = list(endpoint.accepted)
        accepted = [body["number"] for body in bodies if body.get("cell") == cell]
        events = [event for body in bodies for event in body.get("events", [])]
        readings = {event["token"]: event["payload"] for event in events if event["cell"] == cell}
        return state | {"posts": posts, "accepted": accepted, "readings": list(readings.values())}

    def is_complete(history):
        return min(len(history["outcomes"]), len(history["readings"])) >= history["count"]

    swarm, is_finished, generator = start_swarm(), threading.Event(), random.Random(1)
    swarm.deploy_source("bed", SOURCE)
    add_sink(swarm, "pager", URL)
    add_sink(swarm, "history", URL, "--events", "bed/*", "--event", "reading")
    with run_endpoint() as endpoint:
        endpoint.answer = lambda body: generator.choice([*8 * [200], 401, 503])
        with ThreadPoolExecutor(len(CELLS)) as pool:
            calls = pool.map(call_cell, CELLS)
            try:
                apply_faults(swarm)
            finally:
                is_finished.set()
            list(calls)
        endpoint.answer = lambda body: 200
        for cell in CELLS:
            swarm.call_method(cell, "page")
        for cell in CELLS:
            wait_until(lambda cell=cell: is_complete(read_history(cell)))
            history = read_history(cell)
            check_history(**history)
