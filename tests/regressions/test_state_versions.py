"""Conversions of the state through upgrades, rollbacks, canaries and restores."""

import json
import random
import signal
import subprocess

import pytest
from known_issues import check_known_issue, known_issue
from support import BINARY
from upgrades.boards import Boards, repeat_in_thread
from upgrades.doses import DoseLoad

METHODS = """export default {
  set(cell, volume) { cell.state.put("volume", volume); },
  get: (cell) => cell.state.get("volume"),
};"""
HEADER = """export const stateVersion = %d;
export function migrate(cell, _sourceDeployment, storedVersion) { %s }"""
UPGRADE = 'if (storedVersion < 2) cell.state.put("volume", 1000 * cell.state.get("volume"));'
DOWNGRADE = 'if (storedVersion == 2) cell.state.put("volume", cell.state.get("volume") / 1000);'
MILLILITERS = HEADER % (2, UPGRADE) + METHODS


@pytest.mark.parametrize(
    "header",
    [HEADER % (1, DOWNGRADE), HEADER % (1, ""), ""],
    ids=["converts_back", "writes_nothing", "has_no_version"],
)
def test_upgrade_converts_a_write_after_a_rollback(swarm, header):
    swarm.deploy_source("basin", MILLILITERS)
    for name in ["written", "read", "idle"]:
        swarm.call_method(f"basin/{name}", "set", 2000)
    with pytest.raises(RuntimeError, match="deployment 1 .* stores version 2"):
        swarm.deploy_source("basin", header + METHODS)
    assert swarm.call_method("basin/read", "get") == 2000

    swarm.deploy_source("basin", header + METHODS, "--force")
    swarm.call_method("basin/written", "set", 5)
    swarm.call_method("basin/read", "get")
    swarm.deploy_source("basin", MILLILITERS)
    volumes = [swarm.call_method(f"basin/{name}", "get") for name in ["written", "read", "idle"]]
    assert volumes == [5000, 2000, 2000]


@known_issue("a cell has one stateVersion for all of its keys")
def test_known_issue_forced_code_leaves_a_key_that_is_converted_twice(swarm):
    methods = METHODS.replace("  get:", '  name(cell) { cell.state.put("name", "a"); },\n  get:')
    swarm.deploy_source("basin", HEADER % (2, UPGRADE) + methods)
    swarm.call_method("basin/a", "set", 2000)
    swarm.deploy_source("basin", HEADER % (1, "") + methods, "--force")
    swarm.call_method("basin/a", "name")
    swarm.deploy_source("basin", HEADER % (2, UPGRADE) + methods)
    volume = swarm.call_method("basin/a", "get")
    check_known_issue(volume == 2000, f"2000 ml have become {volume} ml")


def test_canary_with_a_new_format_is_ended_by_code_that_converts_back(swarm):
    swarm.deploy_source("basin", HEADER % (1, "") + METHODS)
    for name in "ab":
        swarm.call_method(f"basin/{name}", "set", 2)
    swarm.deploy_source("basin", MILLILITERS, "--cells basin/a")
    assert [swarm.call_method(f"basin/{name}", "get") for name in "ab"] == [2000, 2]
    with pytest.raises(RuntimeError, match="stateVersion 1, but deployment 2"):
        swarm.run_command("deployment rollback --type basin")
    swarm.deploy_source("basin", HEADER % (3, DOWNGRADE) + METHODS)
    assert [swarm.call_method(f"basin/{name}", "get") for name in "ab"] == [2, 2]


def test_restore_of_a_later_version_is_a_conflict(start_swarm):
    source, destination = start_swarm(), start_swarm()
    for swarm in [source, destination]:
        swarm.deploy_source("basin", HEADER % (1, "") + METHODS)
        for name in ["new", "old"]:
            swarm.call_method(f"basin/{name}", "set", 2 if swarm is source else 7)
    source.deploy_source("basin", MILLILITERS, "--cells basin/new")
    source.call_method("basin/new", "set", 3000)
    path = source.directory / "site.backup"
    source.run_command("backup", path)

    def list_volumes():
        return [destination.call_method(f"basin/{name}", "get") for name in ["new", "old"]]

    with pytest.raises(RuntimeError, match="basin/new: .*stateVersion 2, but deployment 1"):
        destination.run_command("restore --cell basin/*", path)
    assert list_volumes() == [7, 2]
    destination.run_command("restore --cell basin/new --force", path)
    assert list_volumes() == [3000, 2]
    destination.deploy_source("basin", MILLILITERS, "--cells basin/new")
    destination.run_command("restore --cell basin/*", path)
    assert list_volumes() == [3000, 2]


def create_basin(version, hook, units_per_liter):
    methods = f"""export default {{
      fill(cell) {{ cell.state.put("volume", 2 * {units_per_liter}); }},
      measure(cell) {{
        cell.state.put("count", (cell.state.get("count") ?? 0) + 1);
        return cell.state.get("volume") / {units_per_liter};
      }},
    }};"""
    return HEADER % (version, hook) + methods


def test_state_is_converted_once_through_a_canary_and_restores_under_load(swarm):
    names, boards, volumes = [f"basin/{index}" for index in range(20)], Boards(swarm), []
    load, backup_path = DoseLoad(swarm, cell_count=6), swarm.directory / "site.backup"
    swarm.deploy_source("basin", create_basin(1, "", 1))
    for name in names:
        swarm.call_method(name, "fill")
    (swarm.directory / "next.js").write_text(create_basin(2, UPGRADE, 1000))
    site_path = swarm.directory / "site.toml"
    site_path.write_text('[canaries.basin]\nmodule = "next.js"\npercent = "${share}"')

    def measure_volume():
        path = f"/v1/cells/{random.choice(names)}/measure"
        status, volume = swarm.send_request("POST", path, node=random.choice(swarm.nodes))
        assert status in (0, 200, 429, 503), volume
        volumes.extend([volume] * (status == 200))

    def restart_node():
        nodes = [random.choice(swarm.nodes[:-1])]
        boards.restart_nodes(nodes, signal.SIGKILL)
        boards.wait_until_ready(nodes)

    def run_step(command, path):
        swarm.run_command(f"{command} --timeout 60", path)
        volumes.extend(swarm.call_method(name, "measure") for name in names)

    with load.run_clients(), repeat_in_thread(measure_volume, 0.01):
        with repeat_in_thread(restart_node, 0.5):
            run_step("apply --set share=40", site_path)
            run_step("backup", backup_path)
            run_step("apply --set share=70", site_path)
            run_step("restore --cell basin/*", backup_path)
            (swarm.directory / "back.js").write_text(create_basin(3, DOWNGRADE, 1))
            run_step("deploy --type basin", swarm.directory / "back.js")
            run_step("restore --cell basin/*", backup_path)
        boards.wait_until_ready(swarm.nodes)
    load.verify_counts()
    assert set(volumes) == {2}
    lines = subprocess.check_output([BINARY, "export", backup_path]).splitlines()
    cells = [cell for cell in map(json.loads, lines) if cell["cell"] in names]
    assert len(cells) == len(names)
    formats = {(cell["state_version"], cell["state"]["volume"]) for cell in cells}
    assert formats == {(1, 2), (2, 2000)}
