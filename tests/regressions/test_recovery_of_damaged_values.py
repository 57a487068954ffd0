"""`recover` must prefer an intact copy to a later one whose damage no node has found yet."""

import contextlib
import json
import random
from pathlib import Path

from fault_swarm import get_node_flag
from support import wait_until

STORE_SOURCE = """export default {
  put(cell, { key, value }) { cell.state.put(key, value); },
  get: (cell, key) => cell.state.get(key) ?? null,
};"""
TARGET = "nitrogen-target-" * 4


def list_files_with_target(node):
    paths = Path(get_node_flag(node, "--data-dir")).glob("*.data-*")
    return [path for path in paths if TARGET.encode() in path.read_bytes()]


def test_recovery_prefers_an_intact_copy_to_a_later_damaged_one(start_swarm):
    def write_until_checkpoint(node):
        for _ in range(4):
            value = random.randbytes(100_000).hex()
            swarm.call_method(next(padding_cells), "put", {"key": "padding", "value": value})
        with contextlib.suppress(FileNotFoundError):
            return list_files_with_target(node)

    def recover_cells():
        """The command fails until the survivors have restarted."""
        destroyed_names = ",".join(node["name"] for node in destroyed)
        with contextlib.suppress(RuntimeError):
            return survivor.run_command(f"recover --apply --destroyed {destroyed_names}")

    swarm = start_swarm(node_count=8)
    padding_cells = (f"store/padding-{index}" for index in range(1000))
    swarm.deploy_source("store", STORE_SOURCE)
    swarm.call_method("store/doser", "put", {"key": "target", "value": TARGET})
    damaged, intact, *destroyed = swarm.list_replicas("store/doser")
    for node in (damaged, intact):
        wait_until(lambda node=node: write_until_checkpoint(node))
    swarm.kill_nodes([intact])
    later_write = json.dumps({"key": "later", "value": 1})
    assert (
        swarm.send_request("POST", "/v1/cells/store/doser/put", later_write, node=damaged)[0] == 200
    )
    swarm.kill_nodes([*destroyed, damaged])
    for path in list_files_with_target(damaged):
        with path.open("r+b") as file:
            content = file.read().replace(TARGET.encode(), TARGET.upper().encode())
            file.seek(0)
            file.write(content)
    swarm.restart_nodes([damaged, intact])
    survivor = swarm.select_node(intact)
    wait_until(recover_cells)
    assert survivor.call_method("store/doser", "get", "target") == TARGET
