"""Shows that the faults of `fault_swarm` take effect, and end."""

from support import wait_until


def test_an_isolated_or_killed_node_answers_no_call_until_the_fault_ends(swarm):
    node = swarm.nodes[0]
    name = swarm.find_recorder(lambda replicas: node in replicas)

    def get_status():
        path = f"/v1/cells/recorder/{name}/list"
        return swarm.send_request("POST", path, b"null", {"Cell-Timeout-Ms": "1000"}, node)[0]

    with swarm.isolate_nodes([node]):
        assert get_status() == 503
    wait_until(lambda: get_status() == 200)
    swarm.kill_nodes([node])
    assert get_status() == 0
    swarm.restart_nodes([node])
    wait_until(lambda: get_status() == 200)
