"""A query reflects every write that was acknowledged before it, or says that it is incomplete."""

import json
import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from urllib.parse import urlencode

import pytest
from fault_swarm import cut_links
from support import wait_until
from upgrades.boards import Boards

BED_SOURCE = """
export default {
  raise(cell, level) {
    cell.state.put("level", Math.max(level, cell.state.get("level") ?? 0));
  },
};
"""
LONG_TIMEOUT = {"Cell-Timeout-Ms": "20000"}


def create_beds(swarm, names):
    swarm.deploy_source("bed", BED_SOURCE)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda name: swarm.call_method(f"bed/{name}", "raise", 1), names))
    return {f"bed/{name}": 1 for name in names}


def query_levels(swarm, node, where=">= 1", headers=None):
    """Returns the levels by cell, the unavailable count and `is_complete`, or `None`."""
    query = {"type": "bed", "key": "level", "where": where}
    levels, unavailable_count, is_complete = {}, 0, True
    while True:
        status, page = swarm.send_request(
            "GET", "/v1/state?" + urlencode(query), None, headers, node
        )
        if status != 200:
            assert page["error"] in ("unavailable", "overloaded"), page
            return None
        assert not any(row["cell"] in levels for row in page["cells"])
        levels |= {row["cell"]: row["value"] for row in page["cells"]}
        unavailable_count += page["unavailable_count"]
        is_complete &= page["is_complete"]
        if page["next"] is None:
            return levels, unavailable_count, is_complete
        query["after"] = page["next"]


def list_violations(acknowledged, threshold, result):
    """`acknowledged` has the levels from before a query for those of at least `threshold`."""
    levels, _, is_complete = result
    stale = [cell for cell, level in levels.items() if level < acknowledged.get(cell, 1e9)]
    missing = [
        cell for cell, level in acknowledged.items() if level >= threshold and cell not in levels
    ]
    return stale + (missing if is_complete else [])


def test_checker_finds_stale_missing_and_deleted_cells():
    result = ({"stale": 2, "deleted": 3, "current": 4}, 0, True)
    acknowledged = {"stale": 3, "missing": 2, "low": 1, "current": 3}
    assert list_violations(acknowledged, 2, result) == ["stale", "deleted", "missing"]


@contextmanager
def pause_node(node):
    os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(node["pid"], signal.SIGCONT)


def test_answers_are_current_through_failovers_and_moves(start_swarm):
    swarm = start_swarm(node_count=8)
    acknowledged = create_beds(swarm, range(120))
    for cell in list(acknowledged)[100:]:
        swarm.run_command("cell delete", cell)
        del acknowledged[cell]
    stable_node, is_done, complete_results = swarm.nodes[-1], threading.Event(), []

    def write_levels(cells):
        while not is_done.is_set():
            cell = random.choice(cells)
            level, path = acknowledged[cell] + 1, f"/v1/cells/{cell}/raise"
            if swarm.send_request("POST", path, json.dumps(level))[0] == 200:
                acknowledged[cell] = level

    def check_query(node):
        levels = dict(acknowledged)
        threshold = random.choice([1, sorted(levels.values())[len(levels) // 2]])
        result = query_levels(swarm, node, f">= {threshold}")
        assert not result or not list_violations(levels, threshold, result), (levels, result)
        return bool(result and result[2])

    def check_queries():
        while not is_done.is_set():
            complete_results.append(check_query(stable_node))

    def wait_for_complete_queries():
        count = sum(complete_results)
        wait_until(lambda: checker.done() or sum(complete_results) >= count + 3)

    def write_every_cell():
        levels = dict(acknowledged)
        wait_until(lambda: all(acknowledged[cell] > level for cell, level in levels.items()))

    with ThreadPoolExecutor(5) as pool:
        writers = [pool.submit(write_levels, list(acknowledged)[index::4]) for index in range(4)]
        checker = pool.submit(check_queries)
        try:
            wait_for_complete_queries()
            with pause_node(swarm.nodes[0]):
                write_every_cell()
            # That node has just resumed, and may still act as the host of its cells.
            check_query(swarm.nodes[0])
            with swarm.isolate_nodes(swarm.nodes[1:2]):
                write_every_cell()
                assert not check_query(swarm.nodes[1])
                wait_for_complete_queries()
            swarm.kill_nodes(swarm.nodes[2:3])
            wait_for_complete_queries()
            swarm.restart_nodes(swarm.nodes[2:3])
            swarm.run_command("decommission --wait-timeout 120", swarm.nodes[3]["name"])
            wait_for_complete_queries()
        finally:
            is_done.set()
        for future in [checker, *writers]:
            future.result()


def test_cells_without_a_majority_are_counted(swarm):
    levels = create_beds(swarm, range(60))
    lost_nodes = swarm.nodes[:3]
    lost_cells = {
        cell for cell in levels if all(node in swarm.list_replicas(cell) for node in lost_nodes)
    }
    assert lost_cells
    swarm.kill_nodes(lost_nodes)
    expected = ({cell: 1 for cell in levels.keys() - lost_cells}, len(lost_cells), False)
    wait_until(lambda: query_levels(swarm, swarm.nodes[-1]) == expected)
    with pytest.raises(RuntimeError, match="incomplete"):
        swarm.run_command("query bed/* --key level")

    swarm.kill_nodes(swarm.nodes)
    swarm.restart_nodes(swarm.nodes)
    wait_until(lambda: swarm.send_request("GET", "/readyz")[0] == 200)
    wait_until(
        lambda: query_levels(swarm, swarm.nodes[-1], headers=LONG_TIMEOUT) == (levels, 0, True)
    )


def test_cut_off_zone_makes_the_result_incomplete(start_swarm):
    swarm = start_swarm(node_count=10, zone_count=2)
    swarm.run_command("placement add beds --force --cell bed/{zone}_* --zone {zone}")
    zones = ["zone-1", "zone-2"]
    levels = create_beds(swarm, [f"{zone}_{index}" for zone in zones for index in range(10)])
    nodes = {zone: [node for node in swarm.nodes if node["zone"] == zone] for zone in zones}
    wait_until(lambda: query_levels(swarm, swarm.nodes[0]) == (levels, 0, True))
    with swarm.isolate_nodes(nodes["zone-1"]):
        own_levels = {cell: 1 for cell in levels if "zone-2" in cell}
        wait_until(lambda: query_levels(swarm, nodes["zone-2"][0]) == (own_levels, 0, False))


def list_zone_nodes(swarm, zone):
    return [node for node in swarm.nodes if node["zone"] == zone]


def test_cells_that_move_between_the_scans_of_two_zones_are_found(start_swarm):
    swarm = start_swarm(node_count=15, zone_count=3)
    swarm.run_command("placement add beds --force --cell bed/* --zone zone-1")
    levels = create_beds(swarm, range(8))
    ingress = list_zone_nodes(swarm, "zone-3")[0]
    other = swarm.select_node(list_zone_nodes(swarm, "zone-2")[0])
    wait_until(lambda: query_levels(swarm, ingress) == (levels, 0, True))

    def has_left_zone(cell):
        return all(node["zone"] == "zone-2" for node in swarm.list_replicas(cell))

    with ThreadPoolExecutor(1) as pool:
        # The new replicas' nodes are scanned at once, and the old ones after the move.
        with cut_links([ingress], list_zone_nodes(swarm, "zone-1"), is_one_way=True):
            query = pool.submit(query_levels, swarm, ingress, headers={"Cell-Timeout-Ms": "60000"})
            other.run_command("placement add beds --force --cell bed/* --zone zone-2")
            wait_until(lambda: all(map(has_left_zone, levels)))
        assert query.result() == (levels, 0, True)


def test_strip_with_all_replicas_of_unmoved_cells_makes_the_result_incomplete(start_swarm):
    swarm = start_swarm(node_count=15, zone_count=3)
    boards, strip = Boards(swarm), list_zone_nodes(swarm, "zone-1")
    for node in strip:
        node["command"][node["command"].index("--power") + 1] = "common-strip"
    boards.restart_nodes(strip)
    boards.wait_until_ready(strip)
    swarm.run_command("placement add beds --force --cell bed/* --zone zone-1")
    levels, ingress = create_beds(swarm, range(4)), list_zone_nodes(swarm, "zone-3")[0]
    wait_until(lambda: query_levels(swarm, ingress) == (levels, 0, True))
    prediction = "status --without-power common-strip"
    wait_until(lambda: swarm.run_command(prediction)["unavailable"] == len(levels))

    swarm.kill_nodes(strip)
    wait_until(lambda: query_levels(swarm, ingress) == ({}, 0, False))
    swarm.select_node(ingress).run_command("placement remove beds --timeout 30")
    assert query_levels(swarm, ingress) == ({}, 0, False)

    # Only the stored member tables know of the strip's replicas now.
    others = [node for node in swarm.nodes if node not in strip]
    boards.restart_nodes(others)
    boards.wait_until_ready(others)
    assert query_levels(swarm, ingress, headers=LONG_TIMEOUT) == ({}, 0, False)
