"""A deletion that finds no cell must leave the cell absent."""

from known_issues import check_known_issue, known_issue


@known_issue("a DELETE that gets 404 creates its cell")
def test_known_issue_a_deletion_that_finds_no_cell_leaves_it_absent(start_swarm):
    swarm, path = start_swarm(node_count=5), "/v1/cells/recorder/mistyped"

    def delete_cell(sequence):
        headers = {"Cell-Sender": "operator", "Cell-Sequence": str(sequence)}
        return swarm.send_request("DELETE", path, headers=headers)[0]

    assert delete_cell(1) == 404
    version = swarm.read_json(f"{path}/version")["version"]
    actual = (version, swarm.send_request("GET", path)[0], delete_cell(2))
    check_known_issue(actual == (0, 404, 404), f"version, GET and second DELETE are {actual}")
