"""`recover` must not take a cell that moves during its survey for a lost one."""

import json
from concurrent.futures import ThreadPoolExecutor

from fault_swarm import cut_links
from support import wait_until

DIRECTORY_COUNT = 256


def test_recover_lists_no_cell_that_leaves_a_node_which_answers_late(swarm):
    def list_lost_cells(start_index):
        body, headers = json.dumps({"start": start_index}), {"Cell-Timeout-Ms": "55000"}
        status, page = swarm.send_request("POST", "/v1/recovery", body, headers, coordinator)
        # A directory cell can also move between the survey and the read of its value.
        assert status in (200, 503), page
        return page["cells"] if status == 200 else None

    def count_cells_on_late_node():
        return sum(late_node in swarm.list_replicas(f"recorder/{index}") for index in range(20))

    coordinator, late_node = swarm.nodes[:2]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(swarm.emit_events, range(500)))
        with cut_links([coordinator], [late_node], is_one_way=True):
            results = executor.map(list_lost_cells, range(DIRECTORY_COUNT - 8, DIRECTORY_COUNT))
            path = f"/v1/members/{late_node['name']}/mode"
            assert swarm.send_request("PUT", path, '{"mode": "decommissioning"}')[0] == 200
            wait_until(lambda: count_cells_on_late_node() == 0)
    lists = [cells for cells in results if cells is not None]
    assert lists and not any(lists)
