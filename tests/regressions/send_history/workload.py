"""HTTP clients that retry with message IDs, and an MQTT 5 client whose publishes expire."""

import contextlib
import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from paho.mqtt.packettypes import PacketTypes
from support import Device, build_properties, wait_until

from send_history.checks import Call

CELLS = [f"ledger/{index}" for index in range(6)]
EXPIRY_SECONDS = 1
# Covers the time from the client to its node, and the error of calendar time.
EXPIRY_TOLERANCE_SECONDS = 1.5


def deploy_ledger(swarm):
    swarm.run_command("deploy --type ledger", Path(__file__).with_name("ledger.js"))


def read_final_logs(swarm):
    """Waits until no cell has a send or a timer, or has run one since the previous pass."""
    versions = []

    def is_idle():
        reports = [swarm.send_request("GET", f"/v1/cells/{cell}") for cell in CELLS]
        if any(code != 200 or body["outbox_count"] or body["timers"] for code, body in reports):
            return False
        versions.append([body["version"] for _, body in reports])
        return versions[-2:-1] == versions[-1:]

    wait_until(is_idle)
    return {cell: swarm.call_method(cell, "readLog") for cell in CELLS}


class Workload:
    def __init__(self, swarm):
        self.swarm, self.calls, self.is_done = swarm, {}, threading.Event()

    def list_sequences(self):
        return itertools.takewhile(lambda _: not self.is_done.wait(0.1), itertools.count(1))

    def send_calls(self, cell):
        nodes, path = itertools.cycle(self.swarm.nodes), f"/v1/cells/{cell}/start"
        for sequence in self.list_sequences():
            call_id = f"http-{cell[-1]}-{sequence}"
            call = self.calls[call_id] = Call(cell)
            headers = {"Cell-Sender": "a", "Cell-Sequence": sequence, "Cell-Timeout-Ms": 1000}
            while call.is_applied is None and not self.is_done.is_set():
                body = json.dumps(call_id)
                status, body = self.swarm.send_request("POST", path, body, headers, next(nodes))
                assert status in (0, 200, 429, 503) or body["error"] == "outbox_full", body
                call.is_applied = {200: True, 422: False}.get(status)
                self.is_done.wait(0.02)

    def send_publishes(self):
        """Uses the last node, and ends with its connection."""
        device, calls = Device(self.swarm.get_port(-1), self.swarm.token, max_inflight_count=0), {}
        properties = build_properties(PacketTypes.PUBLISH, MessageExpiryInterval=EXPIRY_SECONDS)
        for sequence, cell in zip(self.list_sequences(), itertools.cycle(CELLS), strict=False):
            while not device.callbacks["publish"].empty():
                packet_id, reason, _ = device.wait_for_callback("publish")
                calls.pop(packet_id).is_applied = not reason.is_failure
            if len(calls) < 16:
                deadline_ms = 1000 * (time.time() + EXPIRY_SECONDS + EXPIRY_TOLERANCE_SECONDS)
                call = self.calls[f"mqtt-{sequence}"] = Call(cell, None, deadline_ms)
                arguments = f"cells/{cell}/start", f'"mqtt-{sequence}"', 1, False, properties
                calls[device.client.publish(*arguments).mid] = call
        device.close_connection()

    def wait_for_calls(self):
        """Waits until each cell has applied two further calls."""

        def count_calls(cell):
            calls = self.calls.copy().values()
            return sum(call.cell == cell and call.is_applied is True for call in calls)

        counts = {cell: count_calls(cell) for cell in CELLS}
        wait_until(lambda: all(count_calls(cell) >= counts[cell] + 2 for cell in CELLS))

    @contextlib.contextmanager
    def run_clients(self, has_publishes=True):
        with ThreadPoolExecutor(len(CELLS) + 1) as pool:
            futures = [pool.submit(self.send_calls, cell) for cell in CELLS]
            futures += [pool.submit(self.send_publishes)] if has_publishes else []
            try:
                self.wait_for_calls()
                yield
            finally:
                self.is_done.set()
                for future in futures:
                    future.result()
