"""The deletion of modules that no retained deployment has."""

import hashlib
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import wait_until
from upgrades.boards import CURRENT_RELEASE, Boards, repeat_in_thread

RETAINED_COUNT = 10


def create_source(release):
    # The module has two chunks.
    return f"export default {{ get: () => {release} }}; // {'x' * 150_000}"


def deploy_release(swarm, cell_type, release):
    path = f"/v1/types/{cell_type}"
    status, deployment = swarm.send_request(
        "PUT", path, create_source(release), {"Cell-Timeout-Ms": "30000"}
    )
    assert status == 200, deployment
    return deployment


def compute_hash(release):
    return hashlib.sha256(create_source(release).encode()).hexdigest()


def count_deletions(swarm, release):
    text = "".join(path.read_text() for path in swarm.directory.glob("*.log"))
    return len(re.findall(f"deleted a chunk .*{compute_hash(release)}", text))


def count_dormant_replicas(swarm):
    texts = [swarm.send_request("GET", "/metrics", node=node)[1].decode() for node in swarm.nodes]
    return sum(
        int(re.search(r"^cellswarm_dormant_replicas (\d+)", text, re.M)[1]) for text in texts
    )


def list_files(swarm, release):
    pattern = f"module-{compute_hash(release)}*"
    return [path for node in swarm.nodes for path in Path(node["data_dir"]).glob(pattern)]


def assert_release_is_durable(swarm, cell_type, release):
    """Without the nodes' files, only the module's cells can supply it."""
    for path in list_files(swarm, release):
        path.unlink()
    assert swarm.send_request("GET", f"/v1/modules/{cell_type}") == (
        200,
        create_source(release).encode(),
    )


def test_deletes_expired_and_removed_modules_and_keeps_all_others(start_swarm):
    swarm = start_swarm()
    deploy_release(swarm, "shared", 0)
    deploy_release(swarm, "removed", 100)
    for release in range(RETAINED_COUNT + 2):
        deploy_release(swarm, "app", release)
    swarm.run_command("deployment remove --type removed")
    wait_until(lambda: count_deletions(swarm, 1) + count_deletions(swarm, 100) == 4)
    wait_until(lambda: count_dormant_replicas(swarm) == 4 * len(swarm.nodes))
    assert not any(count_deletions(swarm, release) for release in [0, *range(2, 12)])
    wait_until(lambda: not any(list_files(swarm, release) for release in [*range(1, 10), 100]))
    assert [len(list_files(swarm, release)) for release in [0, 10, 11]] == [len(swarm.nodes)] * 3

    swarm.run_command("deployment rollback --type app --to 3")
    assert swarm.call_method("app/a", "get") == 2
    deploy_release(swarm, "removed", 100)
    assert_release_is_durable(swarm, "removed", 100)


def test_deployments_during_the_deletion_of_their_modules_are_durable(start_swarm):
    swarm = start_swarm()
    releases = range(12)

    def deploy_again(release):
        swarm.run_command(f"deployment remove --type app-{release}")
        # The deletions start within 5 s, so this spreads the deployments over them.
        time.sleep(0.4 * release)
        deploy_release(swarm, f"app-{release}", release)

    def write_backup():
        try:
            swarm.run_command("backup", swarm.directory / "site.backup")
        except RuntimeError as error:
            assert "deployed" in str(error)

    for release in releases:
        deploy_release(swarm, f"app-{release}", release)
    # The deletion of this module shows that the others are old enough too.
    deploy_release(swarm, "marker", 100)
    swarm.run_command("deployment remove --type marker")
    wait_until(lambda: count_deletions(swarm, 100) == 2)
    with repeat_in_thread(write_backup, 0.5), ThreadPoolExecutor(len(releases)) as executor:
        list(executor.map(deploy_again, releases))
    deploy_release(swarm, "marker", 100)
    swarm.run_command("deployment remove --type marker")
    wait_until(lambda: count_deletions(swarm, 100) == 4)
    print("deleted chunks:", [count_deletions(swarm, release) for release in releases])
    for release in releases:
        assert_release_is_durable(swarm, f"app-{release}", release)


def test_modules_and_backups_of_0_5_0(start_swarm, monkeypatch):
    with monkeypatch.context() as patch:
        for module in ["dev_cluster", "support"]:
            patch.setattr(f"{module}.BINARY", os.environ["CELLSWARM_0_5_0_BINARY"])
        swarm = start_swarm()
        for release in range(RETAINED_COUNT + 1):
            deploy_release(swarm, "app", release)
        assert swarm.call_method("app/old", "get") == RETAINED_COUNT
        swarm.run_command("backup", swarm.directory / "site.backup")
    boards = Boards(swarm)
    boards.install_release(swarm.nodes, CURRENT_RELEASE)
    boards.run_reboot("--together")

    # This releases module 1. Module 0 has expired before the upgrade.
    swarm.deploy_source("app", "export default { get: () => 'canary' };", "--cells app/new")
    wait_until(lambda: count_deletions(swarm, 0) >= 2 and count_deletions(swarm, 1) >= 2)
    assert not any(count_deletions(swarm, release) for release in range(2, RETAINED_COUNT + 1))
    assert [swarm.call_method(f"app/{name}", "get") for name in ["old", "new"]] == [10, "canary"]
    swarm.run_command("deployment rollback --type app")
    assert_release_is_durable(swarm, "app", RETAINED_COUNT)
    swarm.run_command("deployment rollback --type app --to 5")
    assert [swarm.call_method(f"app/{name}", "get") for name in ["old", "new"]] == [4, 4]
    deploy_release(swarm, "app", 0)
    assert_release_is_durable(swarm, "app", 0)

    destination = start_swarm()
    deploy_release(destination, "app", 100)
    destination.deploy_source("app", create_source(101), "--percent 100")
    destination.run_command("restore", swarm.directory / "site.backup")
    assert destination.call_method("app/old", "get") == RETAINED_COUNT
    assert_release_is_durable(destination, "app", RETAINED_COUNT)
