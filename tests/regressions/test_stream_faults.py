"""Where a pattern stream resumes, and what a relay gets from a node that gives up its address."""

import contextlib
import json
import shutil
import socket
import subprocess
import time
import urllib.request

from fault_swarm import drop_packets, get_node_flag
from raw_client import PUBLISH, RawClient, encode_strings
from support import ONE_SHOT, TIMEOUT_SECONDS, wait_until

BOARD_ADDRESS, FLOATING_ADDRESS = "198.18.0.1", "198.18.0.200"
CHECKPOINT_TIME_BITS = 44
BRIDGE_LEVEL = 0x84


def open_pattern_stream(swarm, last_id=None):
    headers = {"Authorization": f"Bearer {swarm.token}"}
    headers |= {"Last-Event-ID": last_id} if last_id else {}
    url = f"{swarm.nodes[-1]['url']}/v1/events?type=recorder"
    request = urllib.request.Request(url, headers=headers)
    return urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS)


def read_field(stream, name):
    lines = (line.decode().strip() for line in stream)
    return next(line.split(": ", 1)[1] for line in lines if line.startswith(f"{name}: "))


def test_a_pattern_that_began_in_an_outage_resumes_without_earlier_commands(swarm):
    failed_nodes = swarm.nodes[:3]
    name = swarm.find_recorder(lambda replicas: any(node not in replicas for node in failed_nodes))
    swarm.emit_events(name, ("open", "before", ONE_SHOT))
    with open_pattern_stream(swarm) as stream:
        assert read_field(stream, "id").isdigit()
    swarm.kill_nodes(failed_nodes)
    checkpoints = []

    def has_extended_checkpoint():
        with contextlib.suppress(OSError), open_pattern_stream(swarm) as stream:
            checkpoints.append(read_field(stream, "id"))
        return checkpoints and "." in checkpoints[-1]

    wait_until(has_extended_checkpoint)
    swarm.emit_events(name, ("open", "after", ONE_SHOT))
    # Time 0 stands for a swarm time that lagged behind the nodes that ran last.
    for last_id, expected in [("0", "before"), (f"0.{checkpoints[-1].split('.')[1]}", "after")]:
        with open_pattern_stream(swarm, last_id) as stream:
            assert expected in read_field(stream, "data")
    status, _ = swarm.send_request("GET", "/v1/events", headers={"Last-Event-ID": "0.zz"})
    assert status == 400


def receives_event_after_restore(start_swarm, path, lead_ms, has_swarm_tag=True):
    """Resumes from a checkpoint of a swarm whose time is `lead_ms` ahead of the restored one."""
    source, swarm = start_swarm(), start_swarm()
    source.run_command("backup", path)
    swarm.run_command("restore", path)
    swarm.emit_events("bed", ("open", "missed", ONE_SHOT))
    with open_pattern_stream(source) as stream:
        checkpoint = int(read_field(stream, "id")) + lead_ms
    if not has_swarm_tag:
        checkpoint %= 1 << CHECKPOINT_TIME_BITS
    with open_pattern_stream(swarm, str(checkpoint)) as stream:
        for line in stream:
            if line.startswith(b"data: "):
                return b"missed" in line
            swarm.emit_events("bed", ("open", "later", ONE_SHOT))
    raise AssertionError("the stream has ended")


def test_a_checkpoint_ahead_of_a_restored_swarm_resumes_at_the_restore(start_swarm, tmp_path):
    """The checkpoint has the form of release 0.4.0."""
    assert receives_event_after_restore(
        start_swarm, tmp_path / "backup", lead_ms=3_600_000, has_swarm_tag=False
    )


def test_a_near_checkpoint_resumes_at_the_restore(start_swarm, tmp_path):
    assert receives_event_after_restore(start_swarm, tmp_path / "backup", lead_ms=5000)


def test_a_resumed_pattern_gets_a_gap_for_events_that_recover_discarded(start_swarm):
    swarm = start_swarm()
    swarm.call_method("recorder/bed", "record", 1)
    holders, lagging_nodes = swarm.nodes[2:], swarm.nodes[:2]
    with open_pattern_stream(swarm) as stream:
        checkpoint = read_field(stream, "id")
    request = json.dumps({"nodes": [node["name"] for node in holders[:2]]}).encode()
    wait_until(lambda: swarm.read_json("/v1/stop-check", request)["blocking_cell_count"] == 0)
    swarm.kill_nodes(lagging_nodes)
    swarm.emit_events("bed", ("alarm", "discarded", ONE_SHOT))
    swarm.kill_nodes(holders)
    for node in holders:
        shutil.rmtree(get_node_flag(node, "--data-dir"))
    swarm.restart_nodes(swarm.nodes)
    wait_until(lambda: "recorder/bed" in str(swarm.send_request("POST", "/v1/recovery", "{}")))
    swarm.run_command("recover --apply")
    swarm.emit_events("bed", ("alarm", "later", ONE_SHOT))
    with open_pattern_stream(swarm, checkpoint) as stream:
        event_names = iter(lambda: read_field(stream, "event"), None)
        assert next(name for name in event_names if name in ["$gap", "alarm"]) == "$gap"


def count_dormant_replicas(node):
    with urllib.request.urlopen(f"{node['url']}/metrics", timeout=TIMEOUT_SECONDS) as response:
        samples = dict(line.rsplit(" ", 1) for line in response.read().decode().splitlines())
    return int(samples["cellswarm_dormant_replicas"])


def test_deletes_a_value_at_a_bridge_without_a_session(start_swarm):
    def connect_bridge():
        bridge = RawClient(swarm.get_port(0))
        bridge.open_session(swarm.token, "bridge", is_clean=True, level=BRIDGE_LEVEL)
        return bridge

    swarm, topic_filter = start_swarm(), "cells/recorder/+/events/light"
    bridge = connect_bridge()
    bridge.add_subscription(topic_filter, 1)
    swarm.emit_events("deleted", ("light", 1))
    assert bridge.receive_payloads_until("1") == ["1"]
    bridge.close_socket()
    swarm.run_command("cell delete recorder/deleted")
    wait_until(lambda: all(map(count_dormant_replicas, swarm.nodes)))
    bridge = connect_bridge()
    bridge.send_subscribe([topic_filter], 1)
    # The empty retained message may precede the SUBACK.
    packets = dict(bridge.receive_packet() for _ in range(2))
    assert packets[PUBLISH | 1] == encode_strings("cells/recorder/deleted/events/light")
    swarm.emit_events("other", ("light", 2))
    assert bridge.receive_payloads_until("2") == ["2"]
    bridge.close_socket()


def has_floating_address():
    return FLOATING_ADDRESS in subprocess.check_output(["ip", "address"], text=True)


def test_a_lost_early_fallback_is_repeated_before_its_address_is_released(start_swarm, monkeypatch):
    for command in [
        "link add lan type veth peer name switch",
        f"address add {BOARD_ADDRESS}/24 dev lan",
        "link set lan up",
        "link set switch up",
    ]:
        subprocess.check_call(["ip", *command.split()])
    swarm = start_swarm("--allow-plain-mqtt")
    holder, port = swarm.nodes[0], swarm.get_port(0)
    # Only a node that listens on every address can hold a floating one.
    swarm.kill_nodes([holder])
    for address in [get_node_flag(holder, flag) for flag in ["--http", "--mqtt"]]:
        wildcard = address.replace("127.0.0.1", "0.0.0.0")
        holder["command"] = [argument.replace(address, wildcard) for argument in holder["command"]]
    swarm.restart_nodes([holder])
    path = f"/v1/addresses/{FLOATING_ADDRESS}-{FLOATING_ADDRESS}"
    wait_until(lambda: swarm.send_request("PUT", path, node=holder)[0] in range(200, 300))
    wait_until(has_floating_address)

    create_connection = socket.create_connection
    with monkeypatch.context() as patch:
        patch.setattr(
            socket,
            "create_connection",
            lambda _, timeout: create_connection(
                (FLOATING_ADDRESS, port), timeout, (BOARD_ADDRESS, 0)
            ),
        )
        relay = RawClient(port)
    with contextlib.closing(relay.socket):
        relay.open_session(swarm.token, "relay", is_clean=True)
        relay.add_subscription("cells/recorder/bed/events/power", 0)
        swarm.emit_events("bed", ("power", "ON", {"expiresInMs": 600_000, "fallback": "OFF"}))
        assert relay.receive_publish().payload == '"ON"'
        log_path = swarm.directory / f"{holder['name']}.log"
        log_length = len(log_path.read_text())
        with drop_packets(f"tcp sport {port}"):
            swarm.kill_nodes(swarm.nodes[1:4])
            wait_until(lambda: "releasing a floating" in log_path.read_text()[log_length:])
            # This exceeds the lifetime of an address that is not renewed.
            time.sleep(2.5)
        assert relay.receive_publish().payload == '"OFF"'
        wait_until(lambda: not has_floating_address())
