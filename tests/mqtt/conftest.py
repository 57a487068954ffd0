import uuid
from pathlib import Path

import paho.mqtt.client as mqtt
import pytest
from dev_cluster import run_dev_cluster
from support import Device, Swarm

ROUTES = [
    "esphome --topic {device}/sensor/ph/state --method record",
    "presence --topic tele/{device}/LWT --method record",
    "humidity --topic tele/{device}/SENSOR --method record --field /AM2301/Humidity",
    "temperature --topic tele/{device}/SENSOR --method record --field /AM2301/Temperature",
    "power --topic cmnd/{device}/POWER --event pump --field /on --map true=ON --map false=OFF",
    "open --topic valve/{device} --event open",
    "close --topic valve/{device} --event close",
]


@pytest.fixture(scope="session")
def swarm(tmp_path_factory):
    with run_dev_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        swarm = Swarm(cluster)
        swarm.run_command("deploy --type recorder", Path(__file__).with_name("recorder.js"))
        for route in ROUTES:
            swarm.run_command(f"route add {route} --cell recorder/{{device}}")
        yield swarm


@pytest.fixture
def connect_device(swarm):
    devices = []

    def create_device(node_index=0, token=None, **options):
        devices.append(Device(swarm.get_port(node_index), token or swarm.token, **options))
        return devices[-1]

    yield create_device
    for device in devices:
        device.close_connection()


@pytest.fixture
def name():
    """A new name for a device and its cell."""
    return uuid.uuid4().hex[:12]


@pytest.fixture(params=[mqtt.MQTTv311, mqtt.MQTTv5], ids=["3.1.1", "5"])
def protocol(request):
    return request.param
