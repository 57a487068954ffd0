"""A real Mosquitto bridge and a real Node-RED flow."""

import json
import re
import subprocess
import time
from pathlib import Path

import paho.mqtt.client as mqtt
import pytest
from support import ONE_SHOT, Device, find_free_port, run_process, wait_until

NODE_RED_DIRECTORY = Path(__file__).with_name("node-red")


@pytest.fixture(params=["mqttv311", "mqttv50"])
def connect_to_bridge(request, swarm, name, tmp_path):
    """Starts Mosquitto with a bridge that sets only the address, token, version and topics."""
    port, log_path, devices = find_free_port(), tmp_path / "mosquitto.log", []
    configuration = f"""
        listener {port} 127.0.0.1
        allow_anonymous true
        connection {name}
        address 127.0.0.1:{swarm.get_port(0)}
        remote_username bridge
        remote_password {swarm.token}
        bridge_protocol_version {request.param}
        topic tele/# out 1
        topic cells/+/+/+ out 1
        topic cmnd/# in 1
    """
    (tmp_path / "mosquitto.conf").write_text("\n".join(map(str.strip, configuration.splitlines())))

    def create_device():
        devices.append(Device(port, "", protocol=mqtt.MQTTv311))
        return devices[-1]

    wait_until(lambda: swarm.read_metric("connections") == 0)
    with run_process(["mosquitto", "-v", "-c", tmp_path / "mosquitto.conf"], log_path):
        wait_until(lambda: "Received SUBACK" in log_path.read_text())
        yield create_device
        for device in devices:
            device.close_connection()
    assert log_path.read_text().count("sending CONNECT") == 1


def test_bridges_a_mosquitto_broker_in_both_directions(swarm, connect_to_bridge, name):
    device = connect_to_bridge()
    device.add_subscription(f"cmnd/{name}/POWER")
    device.publish_message(f"tele/{name}/LWT", "Online")
    wait_until(lambda: swarm.list_records(name) == ["Online"])
    for is_on, expected in [(True, "ON"), (False, "OFF")]:
        swarm.emit_events(name, ("pump", {"on": is_on}))
        assert device.receive_payloads(1) == [expected]
    later_device = connect_to_bridge()
    later_device.add_subscription(f"cmnd/{name}/POWER")
    assert later_device.receive_payloads(1) == ["OFF"]


def test_fault_27_applies_a_bridges_other_publishes_once(swarm, connect_to_bridge, name):
    device = connect_to_bridge()
    failures = [
        (f"cells/recorder/{name}/recrod", "1", "unknown_method"),
        (f"cells/absent/{name}/record", "1", "unknown_type"),
        (f"cells/$catalog/{name}/record", "1", "invalid_request"),
        (f"cells/recorder/{name}/fail", "1", "handler_error"),
        (f"cells/recorder/{name}/record", "1" * 100_000, "too_large"),
    ]
    for value in range(50):
        if value % 10 == 0:
            device.publish_message(*failures[value // 10][:2])
        device.publish_message(f"cells/recorder/{name}/record", value)
    wait_until(lambda: 49 in swarm.list_records(name))
    assert swarm.list_records(name) == list(range(50))
    assert swarm.count_drops(f"/{name}/") == {reason: 1 for _, _, reason in failures}


def test_documented_bridge_keeps_its_session_and_delivers_no_expired_command(swarm, name, tmp_path):
    page = (Path(__file__).parents[2] / "docs/mqtt-clients.md").read_text()
    bridge = re.search(r"connection cellswarm\n(.*?)```", page, re.DOTALL)[1]
    bridge = bridge.replace("10.0.0.200:1883", swarm.nodes[0]["mqtt"]).replace("TOKEN", swarm.token)
    port, log_path, path = find_free_port(), tmp_path / "broker.log", tmp_path / "broker.conf"
    path.write_text(f"listener {port} 127.0.0.1\nallow_anonymous true\nconnection {name}\n{bridge}")
    topic = f"cmnd/{name}/POWER"
    device = f"mosquitto_sub -h 127.0.0.1 -p {port} -c -i pump -q 1 -W 30 -t {topic}".split()

    def emit_command(payload, lifetime_ms):
        swarm.emit_events(name, ("pump", {"on": payload}, {**ONE_SHOT, "expiresInMs": lifetime_ms}))

    def wait_for_commands(count):
        pattern = f"Received PUBLISH .*{topic}"
        wait_until(lambda: len(re.findall(pattern, log_path.read_text())) == count)

    with run_process(["mosquitto", "-v", "-c", path], log_path):
        wait_until(lambda: "Received SUBACK" in log_path.read_text())
        subprocess.run([*device, "-E"], check=True)
        emit_command("expired", 2000)
        emit_command("valid", 60_000)
        wait_for_commands(2)
        time.sleep(3)
        assert subprocess.check_output([*device, "-C", "1"], text=True) == "valid\n"
    emit_command("missed", 60_000)
    with run_process(["mosquitto", "-v", "-c", path], log_path):
        wait_for_commands(1)


def test_collects_the_alarms_of_all_cells_in_node_red(swarm, name, tmp_path):
    program = NODE_RED_DIRECTORY / "node_modules/.bin/node-red"
    flow = json.loads((NODE_RED_DIRECTORY / "alarms.json").read_text())
    nodes, alarm_path = {node["id"]: node for node in flow}, tmp_path / "alarms.log"
    nodes["swarm"]["port"], nodes["append"]["filename"] = swarm.get_port(0), str(alarm_path)
    files = {
        "flows.json": flow,
        "flows_cred.json": {"swarm": {"user": "node-red", "password": swarm.token}},
        "settings.json": {
            "httpAdminRoot": False,
            "httpNodeRoot": False,
            "credentialSecret": False,
            "telemetry": {"enabled": False},
        },
    }
    for file_name, content in files.items():
        (tmp_path / file_name).write_text(json.dumps(content))
    alarm_path.touch()
    swarm.emit_events(f"{name}-0", ("alarm", "tank 0 is empty"))
    command = [
        program,
        "--userDir",
        tmp_path,
        "--settings",
        tmp_path / "settings.json",
        "flows.json",
    ]
    with run_process(command, tmp_path / "node-red.log"):
        wait_until(lambda: f"{name}-0" in alarm_path.read_text())
        for index in range(1, 30):
            swarm.emit_events(f"{name}-{index}", ("alarm", f"tank {index} is empty"))
        wait_until(lambda: alarm_path.read_text().count(name) >= 30)
        swarm.emit_events("site", ("alarm", {"message": "the tank is low"}, ONE_SHOT))
        wait_until(lambda: 'site: {"message":"the tank is low"}' in alarm_path.read_text())
    lines = [line for line in alarm_path.read_text().splitlines() if name in line]
    assert sorted(lines) == sorted(f"{name}-{index}: tank {index} is empty" for index in range(30))
