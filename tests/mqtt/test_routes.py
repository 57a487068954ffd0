"""The checks of a new route, and the numbers that pass through one."""

import json
import random
import struct

import pytest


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
