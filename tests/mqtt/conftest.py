import uuid

import paho.mqtt.client as mqtt
import pytest
from raw_client import RawClient
from support import Device, run_swarm


@pytest.fixture(scope="session")
def swarm(tmp_path_factory):
    with run_swarm(tmp_path_factory.mktemp("cluster")) as swarm:
        yield swarm


@pytest.fixture
def connect_raw(swarm):
    """Connects a `RawClient`, by default with a persistent session."""
    clients = []

    def create_client(client_id, node_index=0, token=None, **options):
        clients.append(client := RawClient(swarm.get_port(node_index)))
        client.open_session(token or swarm.token, client_id, **options)
        return client

    yield create_client
    for client in clients:
        client.close_socket()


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
