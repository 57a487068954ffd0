"""An exception of a script's top-level code is reported with its cause."""

import pytest


def test_a_thrown_null_is_not_reported_only_as_the_memory_limit(start_swarm):
    with pytest.raises(RuntimeError, match="threw null"):
        start_swarm().deploy_source("tray", "throw null; export default { run() {} };")
