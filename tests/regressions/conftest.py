"""Each test has its own network namespace and cluster. Run these with scripts/test-regressions."""

import contextlib
import ctypes
import os
import subprocess

import pytest
from fault_swarm import run_fault_swarm
from mqtt.conftest import connect_device, connect_raw, name, protocol

__all__ = ["connect_device", "connect_raw", "name", "protocol"]

CLONE_NEWNET = 0x40000000


@pytest.fixture(autouse=True)
def network_namespace():
    """Moves the test's thread, and the threads and processes that it starts, to a new namespace."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), f"unshare: {os.strerror(ctypes.get_errno())}")
    subprocess.check_call(["ip", "link", "set", "lo", "up"])


@pytest.fixture
def start_swarm(network_namespace, tmp_path_factory):
    """Starts a `FaultSwarm`; takes the arguments of `run_swarm` after its directory."""
    with contextlib.ExitStack() as stack:
        yield lambda *node_flags, **options: stack.enter_context(
            run_fault_swarm(tmp_path_factory.mktemp("cluster"), *node_flags, **options)
        )


@pytest.fixture
def swarm(start_swarm):
    """Seven nodes, so that a cell can lose its majority while others keep theirs."""
    return start_swarm(node_count=7)
