import resource
from pathlib import Path

import pytest
from raw_client import PUBACK, SUBACK, RawClient, encode_connect
from support import run_swarm

DEVICE_COUNT = 2000
GROUP_SIZE = 100


@pytest.fixture
def swarm(tmp_path):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with run_swarm(tmp_path) as swarm:
        yield swarm


def read_memory_kib(node, field):
    lines = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field))


def connect_devices(swarm, names):
    """Returns devices that each have a will, a subscription, a reading and a command."""
    devices = {name: RawClient(swarm.get_port(0)) for name in names}
    for name, device in devices.items():
        will = (f"tele/{name}/LWT", "Offline")
        device.send_bytes(encode_connect(swarm.token, name, will=will))
        device.send_subscribe([f"cells/recorder/{name}/events/echo"], 1)
    for name, device in devices.items():
        device.receive_connack()
        assert device.receive_packet()[0] == SUBACK
        device.send_publish(f"cells/recorder/{name}/echo", 7)
    for device in devices.values():
        device.send_acknowledgement(PUBACK, device.receive_publish().packet_id)
    return list(devices.values())


def test_holds_2000_devices_on_one_node_within_64_mib(swarm):
    initial_kib, devices = read_memory_kib(swarm.nodes[0], "VmRSS"), []
    for start in range(0, DEVICE_COUNT, GROUP_SIZE):
        devices += connect_devices(
            swarm, [f"device-{start + index}" for index in range(GROUP_SIZE)]
        )
    assert swarm.read_metric("connections") == DEVICE_COUNT
    peak_kib, other_kib = (read_memory_kib(node, "VmHWM") for node in swarm.nodes[:2])
    print(
        f"KiB resident: {initial_kib} before, {peak_kib} at the peak, {other_kib} on another node"
    )
    for device in devices:
        device.close_socket()
    assert peak_kib <= 64 * 1024
