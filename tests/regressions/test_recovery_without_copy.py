"""`recover` must end the expiring values of a cell, also if no copy of it survives."""

import contextlib
import shutil

from fault_swarm import get_node_flag
from support import wait_until

LIGHT_SOURCE = """export default {
  start(cell) { cell.emit("power", 1, { expiresInMs: 600000, fallback: 0 }); },
};"""
FALLBACK_TIMEOUT_SECONDS = 10


def test_recovery_without_a_copy_sends_the_fallback_of_a_relay(swarm, connect_device):
    def recover_cells():
        """The command fails until the wiped nodes have joined."""
        with contextlib.suppress(RuntimeError):
            return swarm.select_node(survivor).run_command("recover --apply")

    swarm.deploy_source("light", LIGHT_SOURCE)
    swarm.call_method("light/a", "start")
    replicas = swarm.list_replicas("light/a")
    survivor = swarm.list_other_nodes(replicas)[0]
    relay = connect_device(swarm.nodes.index(survivor))
    relay.add_subscription("cells/light/a/events/power", 0)
    assert relay.receive_payloads(1) == ["1"]
    swarm.kill_nodes(replicas)
    for node in replicas:
        shutil.rmtree(get_node_flag(node, "--data-dir"))
    swarm.restart_nodes(replicas)
    wait_until(recover_cells)
    assert relay.callbacks["message"].get(timeout=FALLBACK_TIMEOUT_SECONDS)[0].payload == b"0"
