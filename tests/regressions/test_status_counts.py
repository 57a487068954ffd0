"""While the nodes learn of a failure, the cell counts are exact or are marked as partial."""

from support import pause_nodes, wait_until


def test_counts_every_cell_or_marks_the_counts_as_partial(start_swarm):
    swarm = start_swarm(node_count=5)

    def read_counts():
        return swarm.read_json("/v1/status")["cells"]

    for index in range(30):
        swarm.call_method(f"recorder/{index}", "record", 1)
    wait_until(lambda: (counts := read_counts())["total"] - counts["system"] == 30)

    def has_exact_counts():
        counts = read_counts()
        assert counts["is_partial"] or counts["total"] - counts["system"] == 30, counts
        return not counts["is_partial"] and counts["unavailable"] == counts["total"]

    with pause_nodes(swarm.nodes[:3]):
        wait_until(has_exact_counts)
