"""The checks of a new route, and the numbers that pass through one."""

import json
import random
import struct

import pytest
from support import wait_until


def test_refuses_a_route_that_gives_a_topic_a_second_cell(swarm, name):
    command = f"route add {name} --topic cmnd/{name}/POWER --event stop --cell"
    with pytest.raises(RuntimeError, match=f'"power" give the topic cmnd/{name}/POWER'):
        swarm.run_command(command, "recorder/interlock")
    assert name not in swarm.run_command("route list")["routes"]
    swarm.run_command(command, f"recorder/{name}")
    swarm.run_command("route remove", name)


def test_preserves_every_digit_of_a_float(swarm, connect_device, name):
    generator = random.Random(1)
    readings = [generator.uniform(0, 100) for _ in range(200)]
    # Sensors compute in single precision, and print the result as a double.
    readings += [15.600000381469727, *struct.unpack("200f", struct.pack("200f", *readings))]
    payload = json.dumps({"AM2301": {"Humidity": readings, "Temperature": readings}})
    connect_device().publish_message(f"tele/{name}/SENSOR", payload)
    swarm.run_command(f"call recorder/{name} record", json.dumps(readings))
    assert swarm.list_records(name) == [readings] * 3
    assert json.dumps(readings) in json.dumps(swarm.run_command(f"call recorder/{name} list"))


def test_passes_a_string_of_a_call_send_or_timer_to_a_text_method(swarm, name, tmp_path):
    source = """
    export const textPayload = ["forward"];
    export default {
      start: (cell) => cell.setTimer("stop", { delayMs: 1, method: "forward", payload: "OFF" }),
      forward: (cell, text) => cell.send(`recorder/${cell.instanceName}`, "recordText", text),
    };
    """
    (tmp_path / "switch.js").write_text(source)
    swarm.run_command("deploy --type text-switch", tmp_path / "switch.js")
    swarm.call_method(f"text-switch/{name}", "forward", '"quoted"')
    swarm.call_method(f"text-switch/{name}", "start")
    wait_until(lambda: len(swarm.list_records(name)) == 2)
    assert swarm.list_records(name) == ['"quoted"', "OFF"]


@pytest.mark.parametrize("terminator", ["\0", "\n", "\r\n\0"], ids=repr)
def test_ignores_the_terminator_of_a_payload(swarm, connect_device, name, terminator):
    route = f"route add {name} --topic {name} --cell recorder/{name} --method record"
    swarm.run_command(route, "--map", "OFF=false")
    device = connect_device()
    for payload in ["6.3", '{"ph": 6.3}', "OFF", "Online"]:
        device.publish_message(name, payload + terminator)
    device.publish_message(f"stat/{name}/POWER", "ON" + terminator)
    assert swarm.list_records(name) == [6.3, {"ph": 6.3}, False, "Online", "ON"]
    swarm.run_command("route remove", name)
