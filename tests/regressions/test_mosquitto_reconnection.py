"""libmosquitto connects again after a closed socket, but not after a DISCONNECT of MQTT 5."""

import os
import signal
import subprocess

import pytest
from fault_swarm import is_running
from known_issues import check_known_issue, known_issue
from support import wait_until

EXITS = known_issue("libmosquitto ends its loop after any DISCONNECT of the server")


@pytest.mark.parametrize("version", ["311", pytest.param("5", marks=EXITS)])
def test_mosquitto_returns_to_a_restarted_node(start_swarm, version):
    swarm = start_swarm()
    node, command = swarm.nodes[0], f"mosquitto_sub -V {version} -t valve/a"
    with subprocess.Popen(swarm.build_mosquitto_command(command)) as client:
        try:
            wait_until(lambda: swarm.read_metric("connections") == 1)
            os.kill(node["pid"], signal.SIGTERM)
            wait_until(lambda: not is_running(node["pid"]))
            swarm.restart_nodes([node])
            wait_until(lambda: swarm.send_request("GET", "/readyz", node=node)[0] == 200)
            wait_until(lambda: client.poll() is not None or swarm.read_metric("connections") == 1)
            check_known_issue(client.poll() is None, "mosquitto_sub has exited")
        finally:
            client.kill()
