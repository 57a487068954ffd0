"""Upgrades to the test-only next cluster version. UPGRADE_NODE_COUNT=24 selects the full size."""

import os
import random
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from fault_swarm import drop_packets
from support import wait_until
from upgrades.boards import CURRENT_RELEASE, NEXT_RELEASE, Boards, repeat_in_thread
from upgrades.doses import DoseLoad

NODE_COUNT = int(os.environ.get("UPGRADE_NODE_COUNT", "6"))
MAX_WAIT_SECONDS = 5
CRASH_INTERVAL_SECONDS = 7
ONE_PERCENT_LOSS = "meta l4proto udp numgen random mod 100 == 0"


def read_release_name(release):
    version = subprocess.check_output([*release, "--version"], text=True).split()[1]
    return version + "+next" * (release == NEXT_RELEASE)


def roll_out_release(boards, release, nodes):
    """`reboot` skips a node that is down, so it is repeated until each of `nodes` has `release`."""
    name, names = read_release_name(release), {node["name"] for node in nodes}
    boards.install_release(nodes, release)

    def is_complete():
        members = boards.swarm.run_command("upgrade status")["members"]
        return all(member["release"] == name for member in members if member["name"] in names)

    for _ in range(3):
        boards.run_reboot(f"--expect-version {name} --wait-timeout 120")
        if is_complete():
            break
    wait_until(is_complete)


def wait_for_state(swarm, state):
    wait_until(lambda: swarm.run_command("upgrade status")["state"] == state)


def list_versions(swarm):
    return {member["cluster_version"] for member in swarm.run_command("upgrade status")["members"]}


def list_hosts(swarm, load):
    return [swarm.read_json(f"/v1/cells/doser/{name}")["host"] for name in load.counts]


def test_upgrade_downgrade_upgrade_and_finalize_under_load_and_faults(start_swarm):
    swarm = start_swarm(node_count=NODE_COUNT)
    boards, load = Boards(swarm), DoseLoad(swarm, cell_count=4 * NODE_COUNT)
    absent, *present = swarm.nodes
    generator = random.Random(1)

    def crash_node():
        # The last node answers the commands.
        boards.restart_nodes([generator.choice(swarm.nodes[:-1])], signal.SIGKILL)

    with load.run_clients(interval_seconds=0.5), drop_packets(ONE_PERCENT_LOSS):
        with repeat_in_thread(crash_node, CRASH_INTERVAL_SECONDS):
            roll_out_release(boards, NEXT_RELEASE, swarm.nodes)
            wait_for_state(swarm, "ready")
            roll_out_release(boards, CURRENT_RELEASE, swarm.nodes)
        wait_for_state(swarm, "finalized")
        swarm.kill_nodes([absent])
        roll_out_release(boards, NEXT_RELEASE, present)
        with pytest.raises(RuntimeError, match="No answer came from node-1\\."):
            swarm.run_command("upgrade finalize")
        swarm.restart_nodes([absent])
        wait_until(lambda: list_versions(swarm) == {6})
        for node in [absent, present[-1]]:
            with pytest.raises(RuntimeError, match="The release of node-1 lacks cluster version 7"):
                swarm.select_node(node).run_command("upgrade finalize")
        roll_out_release(boards, NEXT_RELEASE, swarm.nodes)
        wait_for_state(swarm, "ready")
        assert list_versions(swarm) == {6}

        hosts = list_hosts(swarm, load)
        assert swarm.run_command("upgrade finalize")["cluster_version"] == 7
        wait_until(lambda: list_versions(swarm) == {7})
        with repeat_in_thread(crash_node, CRASH_INTERVAL_SECONDS):
            wait_until(lambda: list_hosts(swarm, load) != hosts)
            boards.run_reboot("--wait-timeout 120")
    boards.wait_until_ready(swarm.nodes)
    load.verify_counts()
    print(f"{len(load.waits)} doses; the longest waits: {sorted(load.waits)[-5:]}")
    assert max(load.waits)[0] < MAX_WAIT_SECONDS
    assert not any("panicked" in boards.read_log(node) for node in swarm.nodes)


def start_upgraded_swarm(start_swarm):
    swarm = start_swarm(node_count=6)
    boards, load = Boards(swarm), DoseLoad(swarm, cell_count=4)
    boards.install_release(swarm.nodes, NEXT_RELEASE)
    boards.run_reboot("--together")
    wait_for_state(swarm, "ready")
    return swarm, boards, load


def test_a_finalized_swarm_excludes_the_previous_release_and_keeps_its_version(start_swarm):
    swarm, boards, load = start_upgraded_swarm(start_swarm)
    removed, node, *others = swarm.nodes

    def list_finding_codes():
        return [finding["code"] for finding in swarm.run_command("status")["findings"]]

    wait_until(lambda: "unfinished_upgrade" in list_finding_codes())
    with load.run_clients():
        swarm.kill_nodes([removed])
        with pytest.raises(RuntimeError, match="decommission --dead"):
            swarm.run_command("upgrade finalize")
        wait_until(lambda: swarm.run_command("members")["members"][0]["status"] == "down")
        swarm.run_command(f"decommission --dead {removed['name']}")
        assert swarm.run_command("upgrade finalize")["state"] == "finalized"
    wait_until(lambda: "unfinished_upgrade" not in list_finding_codes())

    boards.install_release([node], CURRENT_RELEASE)
    boards.restart_nodes([node])
    assert swarm.processes[node["pid"]].wait(timeout=30) == 1
    assert "has storage format version 7" in boards.read_log(node)

    # A board with an empty disk joins only with the new release.
    shutil.rmtree(node["data_dir"])
    boards.restart_nodes([node])
    wait_until(lambda: "but the swarm requires 7" in boards.read_log(node))
    assert boards.read_path(node, "/readyz")[0] == 503
    boards.install_release([node], NEXT_RELEASE)
    boards.restart_nodes([node])
    boards.wait_until_ready([node])
    wait_until(lambda: list_versions(swarm) == {7})

    # Nodes that restart without the catalog's majority know the version.
    zone = others[:2]
    with swarm.isolate_nodes(zone):
        swarm.kill_nodes(zone)
        swarm.restart_nodes(zone)
        path = f"/v1/members/{zone[0]['name']}"
        wait_until(lambda: boards.read_path(zone[0], path)[0] == 200)
        assert boards.read_path(zone[0], path)[1]["cluster_version"] == 7
    load.verify_counts()


def select_next_release(patch):
    """Makes commands and new swarms use the next release."""
    for module in ["dev_cluster", "support"]:
        patch.setattr(f"{module}.BINARY", NEXT_RELEASE[0])


def test_a_backup_has_the_format_of_the_cluster_version(start_swarm, monkeypatch):
    swarm, _, load = start_upgraded_swarm(start_swarm)
    paths = [swarm.directory / name for name in ["before.backup", "after.backup"]]
    with monkeypatch.context() as patch:
        select_next_release(patch)
        swarm.run_command("backup", paths[0])
        swarm.run_command("upgrade finalize")
        with load.run_clients():
            pass
        swarm.run_command("backup", paths[1])
        next_swarm = start_swarm()
        assert list_versions(next_swarm) == {7}
        next_swarm.run_command("restore", paths[1])
    load.verify_counts(next_swarm)
    next_swarm.kill_nodes(next_swarm.nodes)
    with pytest.raises(RuntimeError, match="use the command line of its release"):
        swarm.run_command("backup", swarm.directory / "refused.backup")

    previous_swarm = start_swarm()
    with pytest.raises(RuntimeError, match="its format version is 6"):
        previous_swarm.run_command("restore", paths[1])
    with monkeypatch.context() as patch, pytest.raises(RuntimeError, match="later cluster version"):
        select_next_release(patch)
        previous_swarm.run_command("restore", paths[1])
    previous_swarm.run_command("restore", paths[0])


def test_an_interrupted_finalization_writes_no_new_format_and_can_be_repeated(start_swarm):
    swarm, boards, load = start_upgraded_swarm(start_swarm)
    failing, other = swarm.nodes[:2]
    # A directory in the place of its temporary file makes the first phase fail on one member.
    obstacle = Path(failing["data_dir"]) / "versions.dat.cellswarm-tmp"
    obstacle.mkdir()
    with load.run_clients():
        with pytest.raises(RuntimeError, match="not finalized"):
            swarm.run_command("upgrade finalize --timeout 3")
        wait_for_state(swarm, "finalizing")
        boards.install_release([other], CURRENT_RELEASE)
        boards.restart_nodes([other])
        assert swarm.processes[other["pid"]].wait(timeout=30) == 1
        assert swarm.run_command("upgrade status")["cluster_version"] == 6
        boards.install_release([other], NEXT_RELEASE)
        boards.restart_nodes([other])
        obstacle.rmdir()
        wait_until(lambda: list_versions(swarm) == {6})
        assert swarm.run_command("upgrade finalize")["state"] == "finalized"
    load.verify_counts()
