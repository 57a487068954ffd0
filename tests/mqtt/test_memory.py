import random
import resource
from pathlib import Path

import pytest
from raw_client import (
    PINGREQ,
    PINGRESP,
    PUBACK,
    SUBACK,
    RawClient,
    decode_publish,
    encode_connect,
    encode_packet,
)
from support import run_swarm, wait_until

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


def test_holds_an_idle_filter_within_200_bytes(swarm, connect_raw):
    clients = [connect_raw(f"gateway-{index}", is_clean=True) for index in range(1000)]
    names = random.Random(1)

    def add_filters(clients):
        for client in clients:
            cells = [f"recorder/{names.getrandbits(48):012x}" for _ in range(128)]
            client.send_subscribe([f"cells/{cell}/events/pump" for cell in cells], 1)
            assert client.receive_packet() == (SUBACK, b"\xff\xff" + b"\x01" * 128)
        return read_memory_kib(swarm.nodes[0], "RssAnon")

    # The first filters also fill the caches and queues that all requests share.
    initial_kib, final_kib = add_filters(clients[:100]), add_filters(clients[100:])
    filter_bytes = (final_kib - initial_kib) * 1024 / (900 * 128)
    print(f"{filter_bytes:.0f} bytes resident per filter")
    assert filter_bytes < 200


def test_long_backlogs_share_a_budget_and_short_ones_need_none(swarm, connect_raw):
    token = swarm.run_command("token create readers --scope call")["token"]
    payloads = [f"{index:07000}" for index in range(32)]
    for index, payload in enumerate(payloads):
        swarm.emit_events("large", (f"value-{index}", payload))
    swarm.emit_events("small", ("close", "OFF"))

    def connect_slow_reader():
        """Returns the client and its unacknowledged publishes, or None if it is disconnected."""
        client, publishes = connect_raw(f"reader-{len(readers)}", token=token, is_clean=True), []
        client.add_subscription("cells/recorder/large/events/#", 1)
        client.send_bytes(encode_packet(PINGREQ))
        while (packet := client.receive_packet()) and packet[0] != PINGRESP:
            publishes.append(decode_publish(*packet))
        return packet and (client, publishes)

    readers = []
    while reader := connect_slow_reader():
        readers.append(reader)
        assert len(readers) <= 25, "the backlogs exceed the token's 4 MiB"
    assert len(readers) >= 18
    relay = connect_raw("relay", token=token)
    relay.add_subscription("valve/small", 1)
    assert relay.receive_payloads_until("OFF") == ["OFF"]
    relay.exchange_ping()

    client, publishes = readers[0]
    for publish in publishes:
        client.send_acknowledgement(PUBACK, publish.packet_id)
    client.receive_payloads_until(f'"{payloads[-1]}"')
    assert connect_slow_reader()


def test_holds_2000_subscribers_that_stop_reading_within_64_mib(swarm, connect_raw):
    token = swarm.run_command("token create readers --scope read")["token"]
    swarm.emit_events("site", *[(f"recipe-{index}", f"{index:01000}") for index in range(30)])
    for _ in range(DEVICE_COUNT):
        client = connect_raw("", token=token, is_clean=True)
        client.add_subscription("cells/recorder/site/events/#", 1)
    assert read_memory_kib(swarm.nodes[0], "VmHWM") <= 64 * 1024

    def receive_all_values():
        client = connect_raw("", token=token, is_clean=True)
        client.add_subscription("cells/recorder/site/events/#", 1)
        for _ in range(30):
            if not (packet := client.receive_packet()):
                return False
            client.send_acknowledgement(PUBACK, decode_publish(*packet).packet_id)
        return True

    wait_until(receive_all_values)
