"""What clients, with or without a token, can make a node hold or do."""

import contextlib
import datetime
import http.client
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from known_issues import check_known_issue, known_issue
from support import wait_until
from test_memory import read_memory_kib


@pytest.fixture
def swarm(start_swarm):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    return start_swarm()


def measure_growth_mib(swarm, node, path, request_count):
    """Returns the rise of the node's peak memory during concurrent reads of `path`."""
    initial_kib, address = read_memory_kib(node, "VmRSS"), urlsplit(node["url"]).netloc
    connections = [http.client.HTTPConnection(address, timeout=60) for _ in range(request_count)]
    for connection in connections:
        connection.connect()
    for connection in connections:
        connection.request("GET", path, headers={"Authorization": f"Bearer {swarm.token}"})
    statuses = []
    for connection in connections:
        with contextlib.closing(connection), contextlib.suppress(OSError):
            statuses.append(connection.getresponse().status)
    assert 200 in statuses
    return (read_memory_kib(node, "VmHWM") - initial_kib) // 1024


def test_concurrent_listings_stay_within_the_memory_budget(swarm):
    swarm.deploy_source("probe", 'export default { fail() { throw Error("x".repeat(900)); } };')
    paths = [f"/v1/cells/probe/{'bed-' * 40}{index}/fail" for index in range(600)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda path: swarm.send_request("POST", path), paths))
    for node, path in zip(swarm.nodes, ["/v1/errors?limit=200", "/v1/cells"], strict=False):
        # An idle release build takes about 26 of the 64 MiB.
        assert measure_growth_mib(swarm, node, path, 700) < 36, path


def test_time_set_through_a_starting_node_needs_force_for_a_long_step(swarm):
    wait_until(lambda: swarm.read_json("/v1/time")["is_verified"])
    node, tomorrow = swarm.nodes[0], datetime.datetime.fromtimestamp(time.time() + 86_400)
    swarm.kill_nodes([node])
    with ThreadPoolExecutor(1) as pool:
        with swarm.isolate_nodes([node]):
            swarm.restart_nodes([node])
            wait_until(lambda: swarm.send_request("GET", "/v1/members", node=node)[0] != 0)
            command = swarm.select_node(node).run_command
            result = pool.submit(
                command, "time set --timeout 30", tomorrow.astimezone().isoformat()
            )
            time.sleep(1.5)
        with pytest.raises(RuntimeError, match="more than 3 hours"):
            result.result()


@known_issue("a deploy token for one type can cause calls to other types")
def test_known_issue_deployed_code_stays_within_the_types_of_its_token(swarm):
    token = swarm.run_command("token create vendor --scope deploy --scope call --type probe")
    headers = {"Authorization": f"Bearer {token['token']}"}
    source = """export default {
      run(cell) { cell.send("recorder/a", "record", 1, { onReply: "end", onError: "end" }); },
      end(cell) { cell.state.put("hasEnded", true); },
    };"""
    assert swarm.send_request("PUT", "/v1/types/probe", source, headers)[0] == 200
    assert swarm.send_request("POST", "/v1/cells/probe/a/run", None, headers)[0] == 200
    wait_until(lambda: swarm.read_json("/v1/cells/probe/a/state")["entries"])
    check_known_issue(swarm.list_records("a") == [], "the send reached another type")
