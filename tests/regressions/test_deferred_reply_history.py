"""Records deferred calls and publishes while nodes fail, and checks replies, samples and causes."""

import collections
import copy
import itertools
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from urllib.parse import urlsplit

from support import TIMEOUT_SECONDS, Device, wait_until

DOSER = """export const privateMethods = ["reserved"];
export default {
  dose(cell, label) {
    cell.recordSample("doses", 1);
    const id = cell.deferReply({ expiresInMs: 3_600_000 });
    cell.send("tank/acid", "take", { label, id }, { onReply: "reserved" });
  },
  reserved(cell, { payload, reply }) {
    const { causeId, caller } = cell.message;
    cell.reply(payload.id, { ...reply, causeId, caller });
    cell.reply(payload.id, "a second reply");
  },
};"""
TANK = """export const readOnly = ["list"];
export default {
  take(cell, { label }) {
    const number = cell.state.get("count") ?? 0;
    const { causeId, caller, source } = cell.message;
    cell.state.put("count", number + 1);
    cell.state.put(`run/${number}`, [label, number, causeId, caller, source]);
    return { label, number };
  },
  list(cell) {
    const length = cell.state.get("count") ?? 0;
    return Array.from({ length }, (_, number) => cell.state.get(`run/${number}`));
  },
};"""
CELLS = ["doser/0", "doser/1", "doser/2"]
CALLER_COUNT = 6
FAULT_COUNT = int(os.environ.get("FAULT_COUNT", "3"))
SEED = int(os.environ.get("SEED", "1"))
CALLS_PER_PHASE = 20
CALL_INTERVAL_SECONDS = 0.1


def list_violations(record):
    runs_by_label = collections.defaultdict(list)
    for label, *run in record.runs:
        runs_by_label[label].append(run)
    for label, (cell, caller) in record.messages.items():
        runs = runs_by_label.pop(label, [])
        if len(runs) != 1:
            yield f"run count of {label}: {len(runs)}"
            continue
        [[number, cause_id, run_caller, source]] = runs
        if (run_caller, source) != (caller, cell):
            yield f"origin of {label}: {run_caller}, {source}"
        expected = {"label": label, "number": number, "causeId": cause_id, "caller": caller}
        if any(reply != expected for reply in record.replies.get(label, [])):
            yield f"reply of {label}: {record.replies[label]}"
        if caller == "operator" and [cell, cause_id] not in record.entries:
            yield f"audit entry of {label} is missing"
    yield from (f"unsent message {label}" for label in runs_by_label)
    if len({run[2] for run in record.runs}) != len(record.runs):
        yield "cause ID is shared"
    if record.sample_counts != collections.Counter(cell for cell, _ in record.messages.values()):
        yield f"sample counts {record.sample_counts}"


CORRUPTIONS = {
    "run count": lambda record: record.runs.append(record.runs[0]),
    "origin": lambda record: record.runs[0].__setitem__(3, "another token"),
    "reply": lambda record: record.replies["0-1"].append("a second reply"),
    "audit entry": lambda record: record.entries.clear(),
    "unsent": lambda record: record.messages.pop("0-1"),
    "cause ID": lambda record: record.runs[0].__setitem__(2, record.runs[1][2]),
    "sample counts": lambda record: record.sample_counts.update({CELLS[0]: 0}),
}


def test_each_message_has_one_run_reply_sample_and_cause(start_swarm):
    swarm, generator, stop_event = start_swarm(node_count=7), random.Random(SEED), threading.Event()
    swarm.deploy_source("tank", TANK)
    swarm.deploy_source("doser", DOSER)
    operator_token = swarm.run_command("token create operator --scope call --audit")["token"]
    sensor_token = swarm.run_command("token create sensor --scope call")["token"]
    record = SimpleNamespace(messages={}, replies={})

    def iterate_messages(sender, caller):
        for sequence in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count(1)):
            label, cell = f"{sender}-{sequence}", generator.choice(CELLS)
            record.messages[label] = (cell, caller)
            yield label, cell, sequence
            time.sleep(CALL_INTERVAL_SECONDS)

    def send_calls(sender):
        """Repeats each call through random nodes until it has got the reply twice."""
        for label, cell, sequence in iterate_messages(sender, "operator"):
            replies, deadline = [], time.monotonic() + 2 * TIMEOUT_SECONDS
            while len(replies) < 2:
                assert time.monotonic() < deadline, label
                headers = {
                    "Authorization": f"Bearer {operator_token}",
                    "Cell-Sender": f"caller-{sender}",
                    "Cell-Sequence": sequence,
                    "Cell-Timeout-Ms": generator.choice([20, 300, 2000]),
                }
                path, node = f"/v1/cells/{cell}/dose", generator.choice(swarm.nodes)
                status, body = swarm.send_request("POST", path, json.dumps(label), headers, node)
                assert status in (0, 200, 429, 503), body
                replies += [body] * (status == 200)
            record.replies[label] = replies

    def send_publishes():
        """Publishes each message twice over WebSocket, through the node that never fails."""
        port = urlsplit(swarm.nodes[-1]["url"]).port
        device = Device(port, sensor_token, transport="websockets")
        for label, cell, sequence in iterate_messages("probe", "sensor"):
            for _ in range(2):
                topic = f"cells/{cell}/dose/probe/{sequence}"
                assert not device.publish_message(topic, json.dumps(label)).is_failure
        device.close_connection()

    def wait_for_calls():
        expected_count = len(record.replies) + CALLS_PER_PHASE
        wait_until(lambda: len(record.replies) >= expected_count or any(f.done() for f in clients))

    with ThreadPoolExecutor(CALLER_COUNT + 1) as executor:
        clients = [executor.submit(send_calls, sender) for sender in range(CALLER_COUNT)]
        clients.append(executor.submit(send_publishes))
        try:
            for index in range(FAULT_COUNT):
                wait_for_calls()
                hosts = [swarm.list_replicas(it)[0] for it in ["tank/acid", CELLS[index % 3]]]
                nodes = [node for node in swarm.nodes[:-1] if node in hosts]
                if index % 2:
                    with swarm.isolate_nodes(nodes or swarm.nodes[:1]):
                        wait_for_calls()
                else:
                    swarm.kill_nodes(nodes)
                    wait_for_calls()
                    swarm.restart_nodes(nodes)
        finally:
            stop_event.set()
        for client in clients:
            client.result()

    wait_until(lambda: len(swarm.call_method("tank/acid", "list")) >= len(record.messages))
    wait_until(lambda: swarm.run_command("audit --limit 1")["is_complete"])
    record.runs = swarm.call_method("tank/acid", "list")
    entries = swarm.run_command("audit --caller operator --limit 20000")["entries"]
    record.entries = [[entry["target"], entry["cause_id"]] for entry in entries]
    record.sample_counts = {
        cell: sum(it["count"] for it in swarm.run_command(f"cell history {cell} doses")["samples"])
        for cell in CELLS
    }
    print(f"{len(record.messages)} messages, {len(entries)} audited attempts")
    assert list(list_violations(record)) == []
    for expected, corrupt_record in CORRUPTIONS.items():
        corrupt_record(corrupted := copy.deepcopy(record))
        assert any(text.startswith(expected) for text in list_violations(corrupted)), expected
