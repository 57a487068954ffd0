"""The consumers that a cell stores, after their sessions, groups or swarm have changed."""

import itertools
import select

import pytest
from dev_cluster import run_dev_cluster
from raw_client import (
    PUBLISH,
    PUBREC,
    SUBACK,
    RawClient,
    decode_publish,
    encode_packet,
    encode_strings,
)
from support import ONE_SHOT, Swarm, pause_nodes, wait_until
from test_delivery import receive_commands
from test_delivery_faults import (
    CLIENT_IDS,
    UNSUBACK,
    UNSUBSCRIBE,
    find_cell,
    map_concurrently,
    store_session,
    wait_for_record,
)


def disconnect_client(swarm, client):
    client.close_socket()
    wait_until(lambda: swarm.read_metric("connections") == 0)


def test_a_restored_cell_queues_no_commands_for_the_previous_sessions(swarm, connect_raw, tmp_path):
    topic_filters = ["valve/a", "$share/adapters/valve/a"]
    swarm.emit_events("a")
    for index, topic_filter in enumerate(topic_filters):
        client = connect_raw(str(index))
        client.add_subscription(topic_filter, 2)
        swarm.emit_events("a", ("open", index, ONE_SHOT))
        client.receive_payloads_until(str(index))
        disconnect_client(swarm, client)
    swarm.emit_events("a", ("open", "before the backup", ONE_SHOT))
    swarm.run_command("backup", tmp_path / "backup")
    with run_dev_cluster(tmp_path / "restored") as cluster:
        restored = Swarm(cluster)
        restored.run_command("restore --keep-tokens", tmp_path / "backup")
        restored.emit_events("a", ("open", "before the SUBSCRIBE", ONE_SHOT))
        clients = [RawClient(restored.get_port(0)) for _ in topic_filters]
        for index, client in enumerate(clients):
            client.open_session(swarm.token, str(index))
            client.add_subscription(topic_filters[index], 2)
        restored.emit_events("a", ("open", 2, ONE_SHOT))
        assert [client.receive_payloads_until("2") for client in clients] == [["2"]] * 2


def test_a_new_session_gets_its_values_despite_the_consumer_of_an_ended_one(swarm, connect_raw):
    names = [f"bed-{index}" for index in range(10)]
    for name in names:
        client = connect_raw(name)
        client.add_subscription(f"valve/{name}", 1)
        swarm.emit_events(name, ("open", 1, ONE_SHOT), ("pump", {"on": False}))
        assert client.receive_payloads_until("1") == ["1"]
        disconnect_client(swarm, client)
        disconnect_client(swarm, connect_raw(name, is_clean=True))
        client = connect_raw(name)
        client.add_subscription(f"cells/recorder/{name}/events/#", 0)
        assert client.receive_publish().payload == '{"on":false}'
        disconnect_client(swarm, client)


def test_a_filter_that_returns_during_an_outage_gets_no_earlier_command(swarm, connect_raw):
    def remove_filter(client_id):
        client = connect_raw(client_id)
        assert client.receive_payloads_until("2") == ["2"]
        client.send_bytes(encode_packet(UNSUBSCRIBE, b"\0\1" + encode_strings(dose_filter)))
        client.expect_acknowledgement(UNSUBACK)
        client.close_socket()

    def resume_session(client_id):
        client = connect_raw(client_id)
        client.send_subscribe([dose_filter], 1)
        return receive_commands(client, 1)

    failed_nodes = swarm.nodes[2:5]
    name = find_cell(swarm, failed_nodes, keeps_majority=True)
    dose_filter = f"cells/+/{name}/events/dose"
    clients = [store_session(connect_raw, id, f"valve/{name}", 1) for id in CLIENT_IDS]
    map_concurrently(lambda client: client.add_subscription(dose_filter, 1), clients)
    swarm.emit_events(name, ("dose", 1, ONE_SHOT), ("close", 2))
    for client in clients:
        assert client.receive_payloads_until("2") == ["1", "2"]
        client.close_socket()
    # This connection does not own the consumer, which therefore keeps the filter.
    map_concurrently(remove_filter, CLIENT_IDS)
    swarm.emit_events(name, ("dose", "before the SUBSCRIBE", ONE_SHOT), ("close", 3))
    with pause_nodes(failed_nodes):
        assert map_concurrently(resume_session, CLIENT_IDS) == [["3"]] * len(CLIENT_IDS)


@pytest.mark.parametrize(
    ("other_filter", "qos"), [("cmnd/a/POWER", 1), ("other", 0)], ids=["reads_the_cell", "qos_0"]
)
def test_any_member_gets_the_waiting_commands(swarm, connect_raw, other_filter, qos):
    swarm.emit_events("a")
    first = connect_raw("first")
    first.add_subscription("$share/adapters/valve/a", 1)
    disconnect_client(swarm, first)
    swarm.emit_events("a", ("open", 1, ONE_SHOT))
    second = connect_raw("second", is_clean=True)
    second.add_subscription(other_filter, 1)
    second.add_subscription("$share/adapters/valve/a", qos)
    swarm.emit_events("a", ("open", 2, ONE_SHOT))
    assert second.receive_payloads_until("2") == ["1", "2"]


@pytest.mark.parametrize(
    ("topic_filter", "exists"),
    [("valve/+", True), ("valve/a", False)],
    ids=["wildcard", "new_cell"],
)
def test_a_new_member_gets_the_commands_that_wait_for_another(
    swarm, connect_raw, topic_filter, exists
):
    if exists:
        swarm.emit_events("a")
    first = connect_raw("first")
    first.add_subscription(f"$share/adapters/{topic_filter}", 1)
    disconnect_client(swarm, first)
    swarm.emit_events("a", ("open", 1, ONE_SHOT))
    second = connect_raw("second")
    second.add_subscription(f"$share/adapters/{topic_filter}", 1)
    swarm.emit_events("a", ("open", 2, ONE_SHOT))
    payloads = second.receive_payloads_until("2")
    disconnect_client(swarm, second)
    first = connect_raw("first")
    swarm.emit_events("a", ("open", 3, ONE_SHOT))
    payloads += first.receive_payloads_until("3")
    assert payloads == ["1", "2", "3"]


def test_a_new_member_without_the_records_passes_no_command_unreported(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    name = swarm.find_recorder(lambda replicas: not all(node in replicas for node in failed_nodes))
    swarm.emit_events(name, ("open", 1, ONE_SHOT))
    member = connect_raw("", is_clean=True)
    with pause_nodes(failed_nodes):
        # Any record that has no majority may have this filter.
        member.add_subscription(f"$share/adapters/valve/{name}", 1)
        swarm.emit_events(name, ("open", 2, ONE_SHOT))
        assert member.receive_payloads_until("2") == ["2"]
    assert swarm.read_metric("event_gaps_total") == 1


@pytest.mark.parametrize("has_clean_start", [False, True], ids=["unsubscribe", "clean_start"])
def test_a_group_without_sessions_queues_no_commands(swarm, connect_raw, has_clean_start):
    swarm.emit_events("a")
    topic_filter = "$share/adapters/valve/a"
    first = connect_raw("first")
    first.add_subscription(topic_filter, 1)
    if has_clean_start:
        connect_raw("first", is_clean=True)
    else:
        first.send_bytes(encode_packet(UNSUBSCRIBE, b"\0\1" + encode_strings(topic_filter)))
        first.expect_acknowledgement(UNSUBACK)
    swarm.emit_events("a", ("open", "before the SUBSCRIBE", ONE_SHOT))
    second = connect_raw("second", is_clean=True)
    second.add_subscription(topic_filter, 1)
    swarm.emit_events("a", ("open", 2, ONE_SHOT))
    assert second.receive_payloads_until("2") == ["2"]


@pytest.mark.parametrize(
    ("prefix", "is_clean"),
    [("$share/adapters/", True), ("$share/adapters/", False), ("", True), ("", False)],
    ids=["clean_member", "persistent_member", "clean", "persistent"],
)
def test_a_value_passes_commands_that_wait_for_an_unanswered_one(
    swarm, connect_raw, prefix, is_clean
):
    """The client sends neither PUBACK nor PUBCOMP."""

    def receive_stop(client):
        while packet := client.receive_packet():
            if packet[0] & 0xF0 == PUBLISH:
                publish = decode_publish(*packet)
                if publish.payload == '"stop"':
                    return True
                if publish.qos == 2:
                    client.send_acknowledgement(PUBREC, publish.packet_id)
        return False

    topic_filter = f"{prefix}cells/recorder/a/events/#"
    swarm.emit_events("a")
    client = connect_raw("adapter", is_clean=is_clean)
    client.add_subscription(topic_filter, 2)
    swarm.emit_events("a", *[("dose", dose, ONE_SHOT) for dose in range(18)], ("valve", "stop"))
    if not (prefix or is_clean):
        assert not receive_stop(client)
        client = connect_raw("adapter")
    assert receive_stop(client)
    assert swarm.count_drops("recorder/a") == {"event_gap": 17 if prefix else 2}


def test_a_standby_member_takes_the_commands_of_one_that_does_not_answer(swarm, connect_raw):
    swarm.emit_events("a")
    members = [connect_raw(f"adapter-{index}", index, is_clean=True) for index in range(2)]
    members[0].add_subscription("$share/adapters/cells/recorder/a/events/#", 1)
    swarm.emit_events("a", ("dose", 1, ONE_SHOT))
    assert members[0].receive_publish().payload == "1"
    members[1].add_subscription("$share/adapters/cells/recorder/a/events/#", 1)
    swarm.emit_events("a", ("dose", 2, ONE_SHOT), ("valve", 3))
    assert members[1].receive_payloads_until("3") == ["2", "3"]
    assert members[0].receive_publish().payload == "3"
    assert swarm.count_drops("recorder/a") == {"unconfirmed": 1}


def test_a_gateway_gets_its_values_while_its_blocks_wait_for_the_record(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]

    def has_majority(name):
        swarm.emit_events(name)
        replicas = swarm.list_replicas(f"recorder/{name}")
        return replicas[0] not in failed_nodes and any(
            node not in replicas for node in failed_nodes
        )

    names = [name for index in range(420) if has_majority(name := f"bed-{index}")][:150]
    assert len(names) == 150
    # Two sevenths of the session records have a replica on each of three nodes.
    clients = [connect_raw(f"gateway-{index}") for index in range(12)]
    with pause_nodes(failed_nodes):
        for client in clients:
            client.send_subscribe([f"valve/{name}" for name in names], 2)
        for client in clients:
            assert client.receive_packet()[0] == SUBACK
        swarm.emit_events(names[0], ("close", "OFF"))
        for client in clients:
            client.receive_payloads_until("OFF")


@pytest.mark.parametrize("is_connected", [False, True], ids=["away", "connected"])
def test_a_replica_that_missed_an_unsubscribe_selects_no_command(swarm, connect_raw, is_connected):
    def remove_filter(client):
        """Returns False unless the client's record and its node each reach a majority."""
        client.send_bytes(encode_packet(UNSUBSCRIBE, b"\0\1" + encode_strings(dose_filter)))
        is_readable = bool(select.select([client.socket], [], [], 8)[0])
        return is_readable and client.receive_packet() == (UNSUBACK, b"\0\1")

    def has_both_majorities(replicas):
        return all(sum(node in replicas for node in side) == 2 for side in [stale, failed])

    def resume_session(client_id):
        return connect_raw(client_id).receive_payloads_until("2")

    # One record in seven has no replica but those of these two sides.
    stale, failed = swarm.nodes[1:4], swarm.nodes[4:]
    name = swarm.find_recorder(has_both_majorities)
    dose_filter = f"cells/recorder/{name}/events/dose"
    client_ids = [f"device-{index}" for index in range(120)]
    clients = map_concurrently(
        lambda id: store_session(connect_raw, id, f"valve/{name}", 1), client_ids
    )
    map_concurrently(lambda client: client.add_subscription(dose_filter, 1), clients)
    map_concurrently(wait_for_record, clients)
    with swarm.isolate_nodes(stale):
        results = map_concurrently(remove_filter, clients)
        for client in [] if is_connected else clients:
            client.close_socket()
        swarm.select_node(swarm.nodes[0]).emit_events(name, ("dose", 1, ONE_SHOT), ("close", 2))
        for client in itertools.compress(clients, results) if is_connected else []:
            assert client.receive_payloads_until("2") == ["2"]
        for client in clients:
            client.close_socket()
        swarm.kill_nodes(failed)
    probe_ids = [f"probe-{index}" for index in range(10)]
    wait_until(lambda: any(map_concurrently(lambda id: remove_filter(connect_raw(id)), probe_ids)))
    histories = map_concurrently(resume_session, list(itertools.compress(client_ids, results)))
    assert histories and histories == [["2"]] * len(histories)
