"""Relays of every kind lose packets, sleep and move, while nodes and deployments fail.

The seed fixes the random choices, but not the scheduling of the processes. So each run leaves
`trace.log`, with every request, packet and fault, in its temporary directory.
"""

import os

from random_faults.history import History
from random_faults.scenario import Scenario
from support import run_swarm

SEED = int(os.environ.get("CELLSWARM_TEST_SEED", "1"))
ROUND_COUNT = int(os.environ.get("CELLSWARM_TEST_ROUNDS", "5"))
USES_FALLBACKS = os.environ.get("CELLSWARM_TEST_FALLBACKS") != "0"


def test_fault_31_leaves_every_relay_in_the_state_of_its_cell(tmp_path):
    history = History()
    with run_swarm(tmp_path / "cluster", "--log-format=json", node_count=7) as swarm:
        try:
            Scenario(swarm, history, tmp_path, SEED, USES_FALLBACKS).run_rounds(ROUND_COUNT)
        finally:
            (tmp_path / "trace.log").write_text("\n".join(history.trace))
    delivery_counts = [len(relay.deliveries) for relay in history.relays]
    publish_counts = [sensor.completed_count for sensor in history.sensors]
    print(f"seed {SEED}: {sum(delivery_counts)} deliveries, {sum(publish_counts)} publishes")
    assert all(delivery_counts) and all(publish_counts)
