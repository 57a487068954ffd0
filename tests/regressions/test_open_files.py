"""A node that has all its connections must still be able to open the files of a large store."""

import resource

from support import wait_until

DEFAULT_MAX_CONNECTIONS = 2560
# 160 checkpoints, and two fold files for each of 256 partitions.
DATA_FILE_COUNT = 160 + 2 * 256


def test_limit_on_open_files_covers_the_connections_and_the_data_files(start_swarm):
    swarm = start_swarm()
    node = swarm.nodes[-1]
    swarm.kill_nodes([node])
    node["command"] = ["prlimit", "--nofile=1024:", *node["command"]]
    swarm.restart_nodes([node])
    wait_until(lambda: swarm.send_request("GET", "/readyz")[0] == 200)
    soft_limit, _ = resource.prlimit(node["pid"], resource.RLIMIT_NOFILE)
    assert soft_limit > DEFAULT_MAX_CONNECTIONS + DATA_FILE_COUNT
