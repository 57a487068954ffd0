"""Doses, each with a timer and a send, which must all take effect once."""

import contextlib
import http.client
import json
import random
import time
from urllib.parse import urlsplit

from support import wait_until

from upgrades.boards import repeat_in_thread

SOURCE = """export const readOnly = ["getCounts"];
const increment = (cell, key) => cell.state.put(key, (cell.state.get(key) ?? 0) + 1);
export default {
  dose(cell, sequence) {
    increment(cell, "doses");
    cell.setTimer(`stop-${sequence}`, { method: "stop", delayMs: 500 });
    cell.send(`doser/tank-of-${cell.instanceName}`, "draw");
    return cell.state.get("doses");
  },
  stop: (cell) => increment(cell, "stops"),
  draw: (cell) => increment(cell, "draws"),
  getCounts: (cell) => ["doses", "stops", "draws"].map((key) => cell.state.get(key) ?? 0),
};"""
ATTEMPT_TIMEOUT_SECONDS = 1
MAX_WAIT_SECONDS = 120


class DoseLoad:
    def __init__(self, swarm, cell_count):
        self.swarm = swarm
        self.counts = {f"bed-{index}": 0 for index in range(cell_count)}
        self.waits = []
        swarm.deploy_source("doser", SOURCE)

    def attempt_dose(self, name, sequence):
        """Returns false unless a random node answers, with the number of this dose."""
        address = urlsplit(random.choice(self.swarm.nodes)["url"]).netloc
        headers = {
            "Authorization": f"Bearer {self.swarm.token}",
            "Cell-Sender": "scheduler",
            "Cell-Sequence": sequence,
        }
        connection = http.client.HTTPConnection(address, timeout=ATTEMPT_TIMEOUT_SECONDS)
        try:
            connection.request("POST", f"/v1/cells/doser/{name}/dose", str(sequence), headers)
            response = connection.getresponse()
            status, body = response.status, response.read()
        except (OSError, http.client.HTTPException):
            return False
        finally:
            connection.close()
        assert status in (429, 503) or (status, json.loads(body)) == (200, sequence), (name, body)
        return status == 200

    def send_dose(self, name):
        start_time = time.monotonic()
        while not self.attempt_dose(name, self.counts[name] + 1):
            assert time.monotonic() < start_time + MAX_WAIT_SECONDS, f"{name} does not answer"
            time.sleep(0.02)
        self.counts[name] += 1
        self.waits.append((time.monotonic() - start_time, name, time.strftime("%X")))

    @contextlib.contextmanager
    def run_clients(self, interval_seconds=0.2):
        with contextlib.ExitStack() as stack:
            for name in self.counts:
                stack.enter_context(
                    repeat_in_thread(lambda name=name: self.send_dose(name), interval_seconds)
                )
            self.wait_for_doses()
            yield
            self.wait_for_doses()

    def wait_for_doses(self):
        """Returns when every cell has answered a dose that was sent after the call."""
        previous = dict(self.counts)
        wait_until(lambda: all(self.counts[name] > count + 1 for name, count in previous.items()))

    def verify_counts(self, swarm=None):
        def wait_for_counts(name, expected):
            path, target = f"/v1/cells/doser/{name}/getCounts", swarm or self.swarm
            wait_until(lambda: target.send_request("POST", path) == (200, expected))

        for name, count in self.counts.items():
            wait_for_counts(name, [count, count, 0])
            wait_for_counts(f"tank-of-{name}", [0, 0, count])
