from pathlib import Path

import pytest
from dev_cluster import run_dev_cluster

from cellswarm import Client

CLIENTS_DIRECTORY = Path(__file__).parents[2]


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """The contents of cluster.json of a running five-node cluster with the type `counter`."""
    with run_dev_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        with Client(cluster["nodes"][0]["url"], cluster["token"], timeout=60) as client:
            client.deploy_type("counter", (CLIENTS_DIRECTORY / "test-cell.js").read_bytes())
        yield cluster


@pytest.fixture
def client(cluster):
    with Client([node["url"] for node in cluster["nodes"]], cluster["token"]) as client:
        yield client
