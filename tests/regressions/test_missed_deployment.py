"""The code that a node runs after it has missed a deployment."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from known_issues import check_known_issue, known_issue
from support import pause_nodes


def deploy_version(swarm, version):
    source = """export const readOnly = ["read"];
    export default {
      read: () => VERSION,
      write(cell: Cell) { cell.state.put("version", VERSION); return VERSION; },
    };"""
    swarm.deploy_source("doser", source.replace("VERSION", str(version)))


def create_dosers(swarm):
    """Yields new cells, each with its replicas."""
    for index in range(500):
        swarm.call_method(f"doser/{index}", "write")
        yield f"doser/{index}", swarm.list_replicas(f"doser/{index}")


@pytest.mark.parametrize("fault", ["pause", "isolation"])
def test_node_that_missed_a_deployment_does_not_run_the_previous_code(start_swarm, fault):
    swarm = start_swarm()
    node = swarm.nodes[0]
    ingress = swarm.select_node(node)
    deploy_version(swarm, 1)
    with ThreadPoolExecutor(5) as executor:
        for version in (2, 3):
            assert ingress.call_method("doser/absent", "read") == version - 1
            with pause_nodes([node]) if fault == "pause" else swarm.isolate_nodes([node]):
                deploy_version(swarm, version)
                # The ingress itself runs a read-only call of a cell that does not exist.
                cells = [f"doser/absent-{index}" for index in range(5)]
                replies = [executor.submit(ingress.call_method, cell, "read") for cell in cells]
                if fault == "pause":
                    # Lets the calls reach the node's socket before it resumes.
                    time.sleep(0.2)
            assert [reply.result() for reply in replies] == [version] * len(cells)


def test_deployment_that_makes_a_method_write_causes_no_handler_error(swarm):
    sources = [
        'export const readOnly = ["touch"]; export default { create() {}, touch() {} };',
        'export default { create() {}, touch: (cell) => cell.state.put("a", 1) };',
    ]
    swarm.deploy_source("probe", sources[0])

    def deploy_sources():
        for index in range(1, 30):
            swarm.deploy_source("probe", sources[index % 2])

    def call_repeatedly(index):
        swarm.call_method(f"probe/{index}", "create")
        node = swarm.nodes[index % len(swarm.nodes)]
        while not deployments.done():
            status, body = swarm.send_request("POST", f"/v1/cells/probe/{index}/touch", node=node)
            assert status in (200, 429, 503), body

    with ThreadPoolExecutor(11) as executor:
        deployments = executor.submit(deploy_sources)
        list(executor.map(call_repeatedly, range(10)))
        deployments.result()


@known_issue("the side of a partition that has missed a deployment runs the previous code")
def test_known_issue_partition_with_the_majority_of_a_cell_runs_the_previous_code(swarm):
    deploy_version(swarm, 1)
    deploy_version(swarm, 2)
    for cell, replicas in create_dosers(swarm):
        side = [node for node in replicas if node != swarm.nodes[-1]][:3]
        with swarm.isolate_nodes(side):
            # This reads the catalog, whose majority must be on the other side.
            if swarm.send_request("GET", "/v1/types/doser/deployments")[0] == 503:
                continue
            swarm.run_command("deployment rollback --type doser")
            status, version = swarm.send_request("POST", f"/v1/cells/{cell}/write", node=side[0])
        assert status in (200, 503)
        if status == 200:
            assert version in (1, 2)
            check_known_issue(version == 1, "the call ran the code from before the rollback")
            return
