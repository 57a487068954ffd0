"""Measures a wildcard's connection after many deletions, as an ordinary client and as a bridge.

pytest collects this file only if `scripts/test-regressions` gets its path. Use `-s -n0`.
`CELLSWARM_TEST_DELETIONS` is the number of deleted cells, and `CELLSWARM_TEST_NODES` that of nodes.
"""

import http.client
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from raw_client import PUBACK, PUBLISH, SUBACK, RawClient, decode_publish
from support import wait_until
from test_stream_faults import BRIDGE_LEVEL, count_dormant_replicas

DELETION_COUNT = int(os.environ.get("CELLSWARM_TEST_DELETIONS", "32768"))
NODE_COUNT = int(os.environ.get("CELLSWARM_TEST_NODES", "5"))
LIVE_COUNT = 100
THREAD_COUNT = 32


def send_requests(swarm, verb, paths, body=None):
    def send_part(index):
        node = swarm.nodes[index % len(swarm.nodes)]
        connection = http.client.HTTPConnection(urlsplit(node["url"]).netloc)
        for path in paths[index::THREAD_COUNT]:
            while True:
                connection.request(verb, path, body, {"Authorization": f"Bearer {swarm.token}"})
                response = connection.getresponse()
                content = response.read()
                if response.status not in (429, 503, 504):
                    break
            assert response.status < 300, content

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(send_part, range(THREAD_COUNT)))


def read_usage(swarm):
    """Returns the CPU seconds and the written MiB of all nodes, and the largest resident MiB."""
    cpu_seconds = written_mib = resident_mib = 0
    for node in swarm.nodes:
        directory = Path(f"/proc/{node['pid']}")
        fields = (directory / "stat").read_text().rpartition(")")[2].split()
        cpu_seconds += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        resident_mib = max(resident_mib, int(fields[21]) * os.sysconf("SC_PAGESIZE") / 2**20)
        counters = dict(line.split(": ") for line in (directory / "io").read_text().splitlines())
        written_mib += int(counters["write_bytes"]) / 2**20
    return cpu_seconds, written_mib, resident_mib


def measure_connection(swarm, level):
    start_usage, start_time = read_usage(swarm), time.monotonic()
    client = RawClient(swarm.get_port(0))
    client.open_session(swarm.token, "bridge", is_clean=True, level=level)
    client.send_subscribe(["cells/recorder/+/events/light"], 1)
    client.socket.settimeout(10)
    counts, end_seconds = {"suback": 0, "value": 0, "deletion": 0}, {}
    try:
        while packet := client.receive_packet():
            kind = "suback"
            if packet[0] != SUBACK:
                assert packet[0] & 0xF0 == PUBLISH
                publish = decode_publish(*packet)
                kind = "value" if publish.payload else "deletion"
                if publish.qos:
                    client.send_acknowledgement(PUBACK, publish.packet_id)
            counts[kind] += 1
            end_seconds[kind] = round(time.monotonic() - start_time, 2)
        print("the node has closed the connection")
    except TimeoutError:
        pass
    usage = read_usage(swarm)
    client.close_socket()
    print(
        f"level {level:#x}: {counts}, the last after {end_seconds} s; "
        f"{usage[0] - start_usage[0]:.1f} CPU s, {usage[1] - start_usage[1]:.1f} MiB written, "
        f"resident {start_usage[2]:.0f} to {usage[2]:.0f} MiB"
    )
    return counts


def test_measure_connections_after_deletions(start_swarm):
    swarm, event = start_swarm(node_count=NODE_COUNT), json.dumps([["light", 1]])
    paths = [f"/v1/cells/recorder/deleted-{index}" for index in range(DELETION_COUNT)]
    live_paths = [f"/v1/cells/recorder/live-{index}" for index in range(LIVE_COUNT)]
    send_requests(swarm, "POST", [f"{path}/emit" for path in paths + live_paths], event)
    send_requests(swarm, "DELETE", paths)
    wait_until(lambda: sum(map(count_dormant_replicas, swarm.nodes)) >= 5 * DELETION_COUNT)
    results = [measure_connection(swarm, level) for level in [4, *[BRIDGE_LEVEL] * 3]]
    assert all(counts["value"] >= LIVE_COUNT for counts in results)
