"""An upgrade, a rollback and the same upgrade again."""

import pytest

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
