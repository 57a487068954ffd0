"""A deletion that finds no cell must leave the cell absent."""


def test_a_deletion_that_finds_no_cell_leaves_it_absent(start_swarm):
    swarm, path = start_swarm(node_count=5), "/v1/cells/recorder/mistyped"

    def delete_cell(sequence):
        headers = {"Cell-Sender": "operator", "Cell-Sequence": str(sequence)}
        return swarm.send_request("DELETE", path, headers=headers)[0]

    assert delete_cell(1) == 404
    version = swarm.read_json(f"{path}/version")["version"]
    actual = (version, swarm.send_request("GET", path)[0], delete_cell(2))
    assert actual == (0, 404, 404)
    assert swarm.send_request("GET", f"{path}/state")[0] == 404

    swarm.call_method("recorder/mistyped", "record", 7)
    assert (delete_cell(1), delete_cell(2)) == (404, 404)
    assert swarm.list_records("mistyped") == [7]
    assert swarm.read_json(path)["version"] > 0
    assert delete_cell(3) == 200
