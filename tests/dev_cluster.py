"""Runs `cellswarm dev` for the Python tests and benchmarks."""

import contextlib
import json
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

BINARY = os.environ["CELLSWARM_BINARY"]


@contextlib.contextmanager
def run_dev_cluster(
    directory: Path, *node_flags: str, node_count: int = 5, zone_count: int = 0
) -> Iterator[dict[str, Any]]:
    """Yields the contents of cluster.json of a running cluster."""
    command = [BINARY, "dev", f"--nodes={node_count}", f"--data-dir={directory}"]
    command += [f"--zones={zone_count}"] * bool(zone_count) + ["--", *node_flags]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            while not (directory / "cluster.json").exists():
                assert process.poll() is None
                time.sleep(0.1)
            yield json.loads((directory / "cluster.json").read_text())
        finally:
            process.terminate()
