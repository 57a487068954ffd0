import json
import os
import subprocess
import time
from pathlib import Path

import pytest

from cellswarm import Client

CLIENTS_DIRECTORY = Path(__file__).parents[2]


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """The contents of cluster.json of a running five-node cluster with the type `counter`."""
    directory = tmp_path_factory.mktemp("cluster")
    command = [os.environ["CELLSWARM_BINARY"], "dev", "--nodes", "5", "--data-dir", directory]
    with subprocess.Popen(command) as process:
        try:
            while not (directory / "cluster.json").exists():
                assert process.poll() is None
                time.sleep(0.1)
            cluster = json.loads((directory / "cluster.json").read_text())
            with Client(cluster["nodes"][0]["url"], cluster["token"], timeout=60) as client:
                client.deploy_type("counter", (CLIENTS_DIRECTORY / "test-cell.js").read_bytes())
            yield cluster
        finally:
            process.terminate()


@pytest.fixture
def client(cluster):
    with Client([node["url"] for node in cluster["nodes"]], cluster["token"]) as client:
        yield client
