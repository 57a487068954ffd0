"""The upgrade from a release without cluster versions, which converts each disk."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import dev_cluster
import pytest
import support
from fault_swarm import get_node_flag
from support import wait_until
from test_node_faults import mount_small_disk
from upgrades.boards import CURRENT_RELEASE, Boards
from upgrades.doses import DoseLoad

WAITING = (200, {"status": "waiting_for_upgrade"})
RELEASE_0_5_0 = "CELLSWARM_0_5_0_BINARY"


@pytest.fixture
def start_site(start_swarm, monkeypatch):
    """Returns a swarm of the previous release, on whose boards the current one is installed."""

    def start_previous_swarm(variable=RELEASE_0_5_0):
        with monkeypatch.context() as patch:
            for module in [dev_cluster, support]:
                patch.setattr(module, "BINARY", os.environ[variable])
            swarm = start_swarm(node_count=6)
            load, boards = DoseLoad(swarm, cell_count=4), Boards(swarm)
        boards.install_release(swarm.nodes, CURRENT_RELEASE)
        return swarm, boards, load

    return start_previous_swarm


def read_files(node):
    paths = Path(node["data_dir"]).rglob("*")
    return {path: path.read_bytes() for path in paths if path.is_file()}


def wait_until_waiting(boards, nodes):
    wait_until(lambda: all(boards.read_path(node, "/healthz") == WAITING for node in nodes))


def list_replica_ids(swarm):
    return [member["replica_id"] for member in swarm.run_command("members")["members"]]


def test_a_board_that_reboots_early_waits_and_can_return_to_its_release(start_site):
    swarm, boards, load = start_site()
    early, other = swarm.nodes[:2]
    replica_ids = list_replica_ids(swarm)
    device_token = swarm.run_command("token create device --scope call")["token"]
    with load.run_clients():
        swarm.kill_nodes([early])
        files = read_files(early)
        swarm.restart_nodes([early])
        wait_until_waiting(boards, [early])
        status, body = boards.read_path(early, "/readyz")
        assert status == 503 and "reboot --together" in body["message"]
        for token, expected in [(device_token, 403), ("unknown", 503)]:
            headers = {"Authorization": f"Bearer {token}"}
            assert swarm.send_request("PUT", "/v1/upgrade/start", "", headers, early)[0] == expected

        # A spare board with the new release and the same key is no converted member.
        swarm.kill_nodes([other])
        command = [*other["command"]]
        command[command.index("--data-dir") + 1] = str(swarm.directory / "spare")
        spare = {"name": "spare", "command": command}
        swarm.restart_nodes([spare])
        try:
            wait_until(lambda: boards.read_path(other, "/healthz") == (200, {"status": "ok"}))
            for _ in range(10):
                load.wait_for_doses()
        finally:
            swarm.kill_nodes([spare])

        with pytest.raises(RuntimeError, match="4 of 6 nodes run the previous release"):
            swarm.select_node(early).run_command("upgrade start")
        with pytest.raises(RuntimeError, match="the swarm has errors"):
            swarm.run_command("doctor")
        with pytest.raises(RuntimeError, match="node-1 has a new release .* --together"):
            boards.run_reboot()
        assert boards.read_path(early, "/healthz") == WAITING
        assert "waits with its disk unchanged" in boards.read_log(early)
        assert read_files(early) == files
        boards.install_release(swarm.nodes, [os.environ[RELEASE_0_5_0]])
        boards.restart_nodes([early, other])
        boards.wait_until_ready(swarm.nodes)
    load.verify_counts()
    assert list_replica_ids(swarm) == replica_ids


def test_a_rolling_reboot_stops_at_the_first_waiting_node_and_names_the_remedy(start_site):
    swarm, boards, _ = start_site()
    with pytest.raises(RuntimeError, match="another wire version.* --together") as error:
        boards.run_reboot()
    assert "resume" not in str(error.value)
    assert sum(boards.read_path(node, "/healthz") == WAITING for node in swarm.nodes) == 1
    boards.run_reboot("--together")
    assert swarm.run_command("upgrade status")["state"] == "finalized"


@pytest.mark.parametrize("variable", [RELEASE_0_5_0, "CELLSWARM_PREVIOUS_BINARY"])
def test_reboot_together_converts_all_and_a_board_that_was_off_follows(start_site, variable):
    swarm, boards, load = start_site(variable)
    replica_ids, absent = list_replica_ids(swarm), swarm.nodes[0]
    with load.run_clients():
        swarm.kill_nodes([absent])
        assert boards.run_reboot("--together")["skipped"] == [absent["name"]]
        load.wait_for_doses()
        swarm.restart_nodes([absent])
        boards.wait_until_ready([absent])
    load.verify_counts()
    assert "a converted member has started the upgrade" in boards.read_log(absent)
    assert list_replica_ids(swarm) == replica_ids
    # Without an upgrade, it is a plain restart.
    assert len(boards.run_reboot("--together")["batches"][0]) == len(swarm.nodes)


def test_reboot_together_converts_nothing_while_boards_lack_the_package(start_site):
    swarm, boards, load = start_site()
    previous_release = [os.environ[RELEASE_0_5_0]]
    with load.run_clients():
        boards.install_release(swarm.nodes[:2], previous_release)
        with pytest.raises(RuntimeError, match="has not started .* node-1, node-2 did not return"):
            boards.run_reboot("--together")
        boards.install_release(swarm.nodes, previous_release)
        boards.restart_nodes(swarm.nodes)
        boards.wait_until_ready(swarm.nodes)
    load.verify_counts()


def test_reboot_together_converts_nothing_while_boards_lack_free_space(start_site):
    swarm, boards, load = start_site()
    full_nodes, other_nodes = swarm.nodes[:3], swarm.nodes[3:]
    with contextlib.ExitStack() as stack:
        with load.run_clients():
            pass
        swarm.kill_nodes(swarm.nodes)
        for node in full_nodes:
            directory = Path(node["data_dir"])
            stack.enter_context(mount_small_disk(directory))
            (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - (8 << 20)))
            node["command"].append("--copied-data=current")
        boards.install_release(swarm.nodes, [os.environ[RELEASE_0_5_0]])
        swarm.restart_nodes(swarm.nodes)
        boards.wait_until_ready(swarm.nodes)

        boards.install_release(swarm.nodes, CURRENT_RELEASE)
        with pytest.raises(RuntimeError, match="has not started .* node-1, node-2, node-3 did not"):
            boards.run_reboot("--together --wait-timeout 5")
        wait_until(lambda: all("free some space" in boards.read_log(node) for node in full_nodes))
        wait_until_waiting(boards, other_nodes)
        boards.install_release(swarm.nodes, [os.environ[RELEASE_0_5_0]])
        boards.restart_nodes(swarm.nodes)
        boards.wait_until_ready(swarm.nodes)
        load.verify_counts()


def test_reboot_together_completes_a_conversion_of_half_of_the_boards(start_site):
    swarm, boards, load = start_site()
    converted = swarm.nodes[:3]
    with load.run_clients():
        boards.restart_nodes(converted, signal.SIGKILL)
        wait_until_waiting(boards, converted)
        swarm.select_node(converted[0]).run_command("upgrade start")
        for node in converted:
            wait_until(lambda node=node: boards.read_path(node, "/healthz")[1] == {"status": "ok"})
        assert len(boards.run_reboot("--together")["batches"][0]) == len(swarm.nodes)
    load.verify_counts()


@pytest.mark.parametrize("has_power_loss", [False, True])
def test_the_upgrade_starts_after_every_board_has_rebooted(start_site, has_power_loss):
    swarm, boards, load = start_site()
    replica_ids = list_replica_ids(swarm)
    with load.run_clients():
        boards.restart_nodes(swarm.nodes, signal.SIGKILL)
        wait_until_waiting(boards, swarm.nodes)
        assert swarm.run_command("upgrade status")["state"] == "waiting"
        if has_power_loss:
            # One board has the permission, and none has finished its conversion.
            assert swarm.send_request("PUT", "/v1/upgrade/start")[0] == 200
            boards.restart_nodes(swarm.nodes, signal.SIGKILL)
        else:
            assert boards.run_reboot("--together")["batches"] == [[]]
        boards.wait_until_ready(swarm.nodes)
    load.verify_counts()
    assert list_replica_ids(swarm) == replica_ids


def test_a_damaged_identity_file_does_not_start_the_upgrade(start_site):
    swarm, boards, _ = start_site()
    node = swarm.nodes[0]
    swarm.kill_nodes([node])
    (Path(get_node_flag(node, "--data-dir")) / "identity").write_bytes(b"damaged")
    files = read_files(node)
    swarm.restart_nodes([node])
    wait_until_waiting(boards, [node])
    assert read_files(node) == files


def test_a_waiting_node_reports_to_systemd_and_takes_the_permission_over_tls(start_site, tmp_path):
    swarm, boards, load = start_site()
    key_path, ca_path = get_node_flag(swarm.nodes[0], "--key-file"), tmp_path / "ca.pem"
    export_command = [*CURRENT_RELEASE, "key", "export-ca", "--key-file", key_path]
    ca_path.write_bytes(subprocess.check_output(export_command))
    socket_path = swarm.directory / "notify"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notifications:
        notifications.bind(str(socket_path))
        notifications.settimeout(support.TIMEOUT_SECONDS)
        release = ["env", f"NOTIFY_SOCKET={socket_path}", *CURRENT_RELEASE]
        boards.install_release(swarm.nodes[:1], release)
        boards.restart_nodes(swarm.nodes)
        assert notifications.recv(4096).startswith(b"READY=1")
        assert b"waits with its disk unchanged" in notifications.recv(4096)
    wait_until_waiting(boards, swarm.nodes)
    tls_node = {"url": swarm.nodes[0]["url"].replace("http:", "https:")}
    swarm.select_node(tls_node).run_command(
        f"reboot --together --ca-file {ca_path}", trailing_arguments=["--", "false"]
    )
    with load.run_clients():
        pass
    load.verify_counts()
