"""Lists and deletes MQTT clients, and replaces a sensor."""

import os
import resource
import time

import pytest
from raw_client import DISCONNECT, PUBACK, RawClient, encode_connect, encode_packet
from support import ONE_SHOT, stop_process, wait_until

CLOCK_TOLERANCE_MS = 500
# `CLIENT_COUNT=12000 scripts/test-regressions -s -n0 -k thousands` times a site's list.
CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", "3000"))


def read_time_ms():
    """The swarm's calendar time is this machine's."""
    return time.time() * 1000


def list_clients(swarm, *flags):
    result = swarm.run_command("client list", *flags)
    assert result["is_complete"], result
    return {client["client_id"]: client for client in result["clients"]}


def list_states(swarm):
    return {key: client["state"] for key, client in list_clients(swarm).items()}


def disconnect_client(client):
    client.send_bytes(encode_packet(DISCONNECT))
    assert client.receive_packet() is None
    client.close_socket()


def test_lists_clean_and_persistent_clients_with_their_last_packet(swarm, connect_raw):
    clients = {
        client_id: connect_raw(client_id, index, is_clean=client_id.startswith("clean"))
        for index, client_id in enumerate(["clean-on", "clean-off", "stored-on", "stored-off"])
    }
    anonymous = connect_raw("", is_clean=True, will=("tele/anonymous/LWT", "Offline"))
    time.sleep(3 * CLOCK_TOLERANCE_MS / 1000)
    start_ms = read_time_ms()
    for client in clients.values():
        client.exchange_ping()
    end_ms = read_time_ms()
    time.sleep(3 * CLOCK_TOLERANCE_MS / 1000)
    for client in [clients["clean-off"], clients["stored-off"], anonymous]:
        client.close_socket()
    wait_until(lambda: sum(swarm.read_metric("connections", index) for index in range(4)) == 2)

    listed = list_clients(swarm)
    assert sorted(listed) == sorted(clients)
    for index, client_id in enumerate(clients):
        client = listed[client_id]
        assert client["is_connected"] == client_id.endswith("on")
        assert client["is_persistent"] == client_id.startswith("stored")
        assert client["node"] == swarm.nodes[index]["name"]
        assert start_ms - CLOCK_TOLERANCE_MS < client["last_seen_ms"] < end_ms + CLOCK_TOLERANCE_MS
    assert list(list_clients(swarm, "--offline")) == ["clean-off", "stored-off"]
    assert list(list_clients(swarm, "--search", "CLEAN")) == ["clean-off", "clean-on"]


def test_reports_the_clients_of_a_silent_and_of_a_failed_node(swarm, connect_raw):
    connect_raw("sensor", is_clean=True)
    stop_process(swarm.nodes[0]["pid"])
    result = swarm.run_command("client list")
    # The sweep that ends the connection follows gossip by 3 s, and a loaded machine can be slower.
    states = [client["state"] for client in result["clients"]]
    if states != ["lost"]:
        assert states in (["unknown"], [])
        assert not result["is_complete"]
        assert not states or result["unreachable_nodes"] == ["node-1"]
    swarm.kill_nodes(swarm.nodes[:1])
    wait_until(lambda: swarm.run_command("client list")["is_complete"])
    assert list_states(swarm) == {"sensor": "lost"}

    connect_raw("sensor", 1, is_clean=True)
    assert list_states(swarm) == {"sensor": "connected"}


def test_lists_connected_clients_while_no_record_has_a_majority(swarm, connect_raw):
    for index in range(8):
        connect_raw(f"sensor-{index}", -1, is_clean=True)
    swarm.kill_nodes(swarm.nodes[:5])
    result = swarm.run_command("client list")
    assert not result["is_complete"] and result["unavailable_cell_count"] > 0
    assert [client["is_connected"] for client in result["clients"]] == [True] * 8


def test_pages_through_thousands_of_clients(swarm):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    client_ids, clients = [f"sensor-{index:05}" for index in range(CLIENT_COUNT)], []
    for start in range(0, CLIENT_COUNT, 100):
        for index in range(start, start + 100):
            clients.append(RawClient(swarm.get_port(index % len(swarm.nodes))))
            clients[-1].send_bytes(encode_connect(swarm.token, client_ids[index], index % 2))
        for client in clients[start:]:
            client.receive_connack()
    for client in clients[::5]:
        disconnect_client(client)
    wait_until(lambda: list(list_clients(swarm, "--offline")) == client_ids[::5])

    start_time = time.monotonic()
    listed = swarm.run_command("client list")["clients"]
    print(f"listed {len(listed)} clients in {time.monotonic() - start_time:.2f} s")
    assert [client["client_id"] for client in listed] == client_ids
    assert len(swarm.read_json("/v1/clients")["clients"]) < CLIENT_COUNT


def test_deleting_a_client_ends_its_session_and_drops_its_commands(swarm, connect_raw, name):
    client_id = "relay/1 ?%"
    relay = connect_raw(client_id)
    relay.add_subscription(f"valve/{name}", 1)
    with pytest.raises(RuntimeError, match="is connected to node-1; --force"):
        swarm.run_command("client delete", client_id)
    disconnect_client(relay)
    swarm.emit_events(name, ["open", "old", ONE_SHOT])
    wait_until(lambda: swarm.read_metric("connections") == 0)

    assert swarm.run_command("client delete", client_id)["client_id"] == client_id
    assert list_clients(swarm) == {}
    with pytest.raises(RuntimeError, match="no client has the ID"):
        swarm.run_command("client delete", client_id)
    relay = connect_raw(client_id, 1)
    assert not relay.is_session_present
    relay.add_subscription(f"valve/{name}", 1)
    swarm.emit_events(name, ["open", "new", ONE_SHOT])
    assert relay.receive_payloads_until("new") == ["new"]
    disconnect_client(relay)
    assert connect_raw(client_id, 2).is_session_present


def test_a_forced_deletion_disconnects_one_of_two_tokens_clients(swarm, connect_device, name):
    token = swarm.run_command("token create other --scope call")["token"]
    will = (f"tele/{name}/LWT", "Offline")
    devices = [connect_device(token=it, client_id="pump", will=will) for it in [token, None]]
    with pytest.raises(RuntimeError, match="2 tokens have a client"):
        swarm.run_command("client delete pump --force")

    key = list_clients(swarm, "--search", "other")["pump"]["key"]
    swarm.run_command("client delete --force", key)
    assert devices[0].wait_for_disconnection() == "Administrative action"
    wait_until(lambda: not list_clients(swarm, "--search", "other"))
    devices[1].publish_message(f"tele/{name}/LWT", "Online")
    assert swarm.list_records(name) == ["Online"]


def test_only_an_unlimited_token_lists_clients_and_only_an_admin_deletes(swarm, connect_raw):
    connect_raw("sensor")

    def get_status(flags, verb, path):
        token = swarm.run_command(f"token create test {flags}")["token"]
        return swarm.send_request(verb, path, headers={"Authorization": f"Bearer {token}"})[0]

    assert get_status("--scope read", "GET", "/v1/clients") == 200
    assert get_status("--scope read --type recorder", "GET", "/v1/clients") == 403
    assert get_status("--scope call --cell recorder/a", "GET", "/v1/clients") == 403
    assert get_status("--scope call,deploy", "DELETE", "/v1/clients/sensor?force=true") == 403
    assert get_status("--scope call", "DELETE", "/v1/cells/recorder/a/senders/sensor") == 403
    assert get_status("--scope read", "GET", "/v1/clients?after=64-0") == 400


@pytest.mark.parametrize("prefix", ["cells/recorder/bed/record", "ph/bed"])
def test_a_replaced_sensor_starts_its_sequence_again_after_a_reset(swarm, connect_raw, prefix):
    topic = "ph/{bed}/{sender}/{sequence}"
    swarm.run_command(f"route add ph --topic {topic} --cell recorder/{{bed}} --method record")
    sensor = connect_raw("sensor", is_clean=True)

    def publish_reading(sender, sequence, value):
        sensor.send_publish(f"{prefix}/{sender}/{sequence}", value, 1)
        sensor.expect_acknowledgement(PUBACK)

    for sender, sequence, value in [("probe", 1, 10), ("probe", 2, 20), ("other", 1, 30)]:
        publish_reading(sender, sequence, value)
    publish_reading("probe", 1, 40)
    assert (swarm.list_records("bed"), swarm.read_metric("refused_sequences_total")) == (
        [10, 20, 30],
        1,
    )

    path = "/v1/cells/recorder/bed/senders/probe"
    message_id = {"Cell-Sender": "operator", "Cell-Sequence": "1"}
    assert swarm.send_request("DELETE", path, headers=message_id)[1]["highest_sequence"] == 2
    swarm.kill_nodes(
        [node for node in swarm.list_replicas("recorder/bed") if node in swarm.nodes[1:-1]][:1]
    )
    publish_reading("probe", 1, 40)
    # A retry of the reset must not discard the new sensor's sequences.
    assert swarm.send_request("DELETE", path, headers=message_id)[0] == 200
    publish_reading("probe", 1, 40)
    publish_reading("other", 1, 30)
    assert swarm.list_records("bed") == [10, 20, 30, 40]

    command = "client reset-sequence probe --cell recorder/bed"
    assert swarm.run_command(command)["highest_sequence"] == 1
    with pytest.raises(RuntimeError, match="stores no sequence of this sender"):
        swarm.run_command(command)
    assert swarm.read_metric("lost_publishes_total") == 0
    sensor.send_publish("unrouted", 1, 1)
    sensor.expect_acknowledgement(PUBACK)
    assert swarm.read_metric("lost_publishes_total") == 1
