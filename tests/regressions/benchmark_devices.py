"""Times the client list, the audit log and MQTT over WebSocket. It is no part of a suite.

Usage: scripts/test-regressions -s -n0 tests/regressions/benchmark_devices.py
"""

import json
import resource
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from raw_client import RawClient, encode_connect
from support import Device, wait_until
from test_clients import disconnect_client

CLIENT_COUNT = 12_000
AUDIT_HEADER = {"Cell-Audit": "true"}


@pytest.fixture(autouse=True)
def ethernet_mtu(network_namespace):
    subprocess.check_call(["ip", "link", "set", "lo", "mtu", "1500"])


def time_command(swarm, command, list_arguments=tuple):
    durations = []
    for _ in range(3):
        start_time = time.monotonic()
        result = swarm.run_command(command, *list_arguments())
        durations.append(round(time.monotonic() - start_time, 2))
        if not result.get("is_complete", True):
            print("incomplete:", {key: it for key, it in result.items() if key != "clients"})
    print(f"{command}: {durations} s, {len(result.get('clients', result.get('entries', [])))} rows")
    return result


def limit_link():
    """All nodes and the client share one board's link, in both directions together."""
    limit = "qdisc add dev lo root tbf rate 10mbit burst 16kb latency 100ms"
    subprocess.check_call(["tc", *limit.split()])
    print("With 10 Mbit/s:")


def print_peak_memory(node):
    lines = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
    print(next(line for line in lines if line.startswith("VmHWM")))


def test_client_list(start_swarm):
    swarm, clients = start_swarm(node_count=12), []
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    for start in range(0, CLIENT_COUNT, 100):
        for index in range(start, start + 100):
            clients.append(RawClient(swarm.get_port(index % 11)))
            clients[-1].send_bytes(encode_connect(swarm.token, f"tasmota_{index:06X}", index % 2))
        for client in clients[start:]:
            client.receive_connack()
        if start == 0:
            time_command(swarm, "client list")
    for client in clients[::50]:
        disconnect_client(client)
    print_peak_memory(swarm.nodes[-1])

    def time_commands():
        time_command(swarm, "client list")
        offline_clients = time_command(swarm, "client list --offline")["clients"]
        time_command(swarm, "client delete", lambda: [offline_clients.pop()["client_id"]])
        time_command(swarm, "client delete", lambda: [offline_clients.pop()["key"]])
        print_peak_memory(swarm.nodes[-1])

    time_commands()
    limit_link()
    time_commands()


def test_audit_log(swarm):
    def time_call(index, headers):
        path, node = f"/v1/cells/kv/bed-{index % 200}/put", swarm.nodes[index % len(swarm.nodes)]
        start_time = time.monotonic()
        assert swarm.send_request("POST", path, '{"key": "a", "value": 1}', headers, node)[0] == 200
        return 1000 * (time.monotonic() - start_time)

    time_command(swarm, "audit")
    for headers in [{}, AUDIT_HEADER] * 3:
        latency_ms = statistics.median(time_call(index, headers) for index in range(400))
        print(f"median call with {headers}: {latency_ms:.1f} ms")
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(lambda index: time_call(index, AUDIT_HEADER), range(24_000)))

    def time_commands():
        entries = time_command(swarm, "audit --limit 100000")["entries"]
        time_command(swarm, "audit")
        time_command(swarm, "audit --cause", lambda: [entries[len(entries) // 2]["cause_id"]])

    time_commands()
    limit_link()
    time_commands()


def test_websocket(start_swarm):
    swarm = start_swarm(node_count=5)
    ports = {"tcp": swarm.get_port(0), "websockets": urlsplit(swarm.nodes[0]["url"]).port}

    def read_cpu_time_us():
        return int(Path(f"/proc/{swarm.nodes[0]['pid']}/schedstat").read_text().split()[0]) / 1000

    for value_bytes, count in [(10, 10_000), (30_000, 300)]:
        for transport in [*ports] * 3:
            device = Device(ports[transport], swarm.token, transport=transport)
            payload = json.dumps({"key": "a", "value": "x" * value_bytes})
            start_us = read_cpu_time_us()
            for index in range(count):
                device.client.publish(f"cells/kv/bed-{index % 50}/put", payload, 1)
            wait_until(
                lambda device=device, count=count: device.callbacks["publish"].qsize() == count
            )
            print(f"{value_bytes} B, {transport}: {(read_cpu_time_us() - start_us) / count:.0f} µs")
            device.close_connection()
