"""An upgrade, a rollback and the same upgrade again."""

import pytest
from known_issues import check_known_issue, known_issue

SOURCE = """export const stateVersion = %d;
export function migrate(cell, _sourceDeployment, storedVersion) { %s }
export default {
  set(cell, volume) { cell.state.put("volume", volume); },
  get: (cell) => cell.state.get("volume"),
};"""
UPGRADE = 'if (storedVersion < 2) cell.state.put("volume", 1000 * cell.state.get("volume"));'
DOWNGRADE = 'if (storedVersion > 1) cell.state.put("volume", cell.state.get("volume") / 1000);'


@pytest.mark.parametrize(
    "hook",
    [DOWNGRADE, pytest.param("", marks=known_issue("the stored version stays 2"))],
    ids=["converts_back", "writes_nothing"],
)
def test_upgrade_converts_a_write_after_a_rollback(start_swarm, hook):
    swarm = start_swarm()
    for source, volume in [(SOURCE % (2, UPGRADE), 2000), (SOURCE % (1, hook), 5)]:
        swarm.deploy_source("basin", source)
        swarm.call_method("basin/a", "set", volume)
    swarm.deploy_source("basin", SOURCE % (2, UPGRADE))
    volume = swarm.call_method("basin/a", "get")
    check_known_issue(volume == 5000, f"5 liters have become {volume} milliliters")
