"""Commands and later values of their cell, across connections while records have no majority."""

import itertools
import select
import time

import pytest
from known_issues import check_known_issue, known_issue
from raw_client import (
    PINGREQ,
    PINGRESP,
    PUBREC,
    PUBREL,
    SUBACK,
    RawClient,
    decode_publish,
    encode_packet,
    encode_strings,
)
from support import ONE_SHOT, pause_nodes, wait_until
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

# The limit of a failover.
OUTAGE_SECONDS = 5
# The first packet ID of the blocks that a session record assigns.
MIN_EXCHANGE_ID = 0x8000


def store_sessions(connect_raw, name, qos):
    topic_filter = f"cells/recorder/{name}/events/#"
    return map_concurrently(
        lambda client_id: store_session(connect_raw, client_id, topic_filter, qos), CLIENT_IDS
    )


def close_clients(swarm, clients):
    for client in clients:
        client.close_socket()
    wait_until(lambda: swarm.read_metric("connections") == 0)


def expect_payloads(clients, *payloads):
    histories = map_concurrently(
        lambda client: client.receive_payloads_until(payloads[-1]), clients
    )
    assert histories == [list(payloads)] * len(clients)


def test_a_queued_command_survives_a_resumption_in_an_outage(swarm, connect_raw):
    unreachable_nodes = swarm.nodes[2:5]
    name = find_cell(swarm, unreachable_nodes, keeps_majority=True)
    close_clients(swarm, store_sessions(connect_raw, name, 1))
    swarm.emit_events(name, ("dose", "dose", ONE_SHOT), ("level", "level"))
    with swarm.isolate_nodes(unreachable_nodes):
        end_time = time.monotonic() + OUTAGE_SECONDS
        clients = map_concurrently(connect_raw, CLIENT_IDS)
        assert swarm.read_metric("provisional_connections_total") > 0
        time.sleep(max(3, end_time - time.monotonic()))
    for client in clients:
        assert client.receive_payloads_until('"level"') == ['"dose"', '"level"']


@pytest.mark.parametrize("has_packet_ids", [True, False])
def test_a_value_that_waits_for_a_command_delays_no_other_cell(swarm, connect_raw, has_packet_ids):
    failed_nodes = swarm.nodes[2:5]
    doser, relay = [find_cell(swarm, failed_nodes, keeps_majority=True) for _ in range(2)]
    clients = store_sessions(connect_raw, "+", 2)
    # A wildcard gets the packet IDs for a cell with its first command, if the record answers.
    if has_packet_ids:
        swarm.emit_events(doser, ("dose", 0, ONE_SHOT))
        expect_payloads(clients, "0")
    close_clients(swarm, clients)
    swarm.emit_events(doser, ("dose", 1, ONE_SHOT), ("level", 2))
    with pause_nodes(failed_nodes):
        clients = map_concurrently(connect_raw, CLIENT_IDS)
        assert swarm.read_metric("provisional_connections_total") > 0
        doses = [client.receive_publish() for client in clients]
        assert {dose.payload for dose in doses} == {"1"}
        # A dose without such an ID has had its single attempt, so no value waits for it.
        pairs = list(zip(clients, doses, strict=True))
        waiting = [(client, dose) for client, dose in pairs if dose.packet_id >= MIN_EXCHANGE_ID]
        assert (len(waiting) == len(clients)) == has_packet_ids
        for client, dose in pairs:
            if dose.packet_id < MIN_EXCHANGE_ID:
                assert client.receive_publish().payload == "2"
        swarm.emit_events(relay, ("power", 3))
        expect_payloads(clients, "3")
        for client, dose in waiting:
            client.send_acknowledgement(PUBREC, dose.packet_id)
        expect_payloads([client for client, _ in waiting], "2")


def test_commands_wait_for_the_record_again_once_no_value_waits(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    name = find_cell(swarm, failed_nodes, keeps_majority=True)
    clients = store_sessions(connect_raw, name, 2)
    with pause_nodes(failed_nodes):
        swarm.emit_events(name, ("dose", 1, ONE_SHOT), ("level", 2))
        map_concurrently(lambda client: client.receive_payloads_until("2"), clients)
        map_concurrently(lambda client: client.exchange_ping(), clients)
        swarm.emit_events(name, ("dose", 3, ONE_SHOT))
        # No condition shows that a node withholds the command.
        time.sleep(1)
        for client in clients:
            client.close_socket()
    swarm.emit_events(name, ("dose", 4, ONE_SHOT))
    for client in map_concurrently(connect_raw, CLIENT_IDS):
        assert [payload for payload in client.receive_payloads_until("4") if payload != "2"] == [
            "3",
            "4",
        ]


def test_a_queued_command_survives_a_resumption_in_a_long_outage(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    name = find_cell(swarm, failed_nodes, keeps_majority=True)
    swarm.emit_events(name, ("flush", "before the SUBSCRIBE", ONE_SHOT))
    clients = store_sessions(connect_raw, name, 2)
    swarm.emit_events(name, ("dose", 0, ONE_SHOT))
    expect_payloads(clients, "0")
    close_clients(swarm, clients)
    doses = range(100, 120)
    swarm.emit_events(name, *[("dose", dose, ONE_SHOT) for dose in doses], ("stop", 2))
    with pause_nodes(failed_nodes):
        clients = map_concurrently(connect_raw, CLIENT_IDS)
        assert swarm.read_metric("provisional_connections_total") > 0
        expect_payloads(clients, *map(str, doses), "2")
        swarm.emit_events(name, ("dose", 3, ONE_SHOT), ("stop", 4), ("dose", 5, ONE_SHOT))
    swarm.emit_events(name, ("dose", 6, ONE_SHOT))
    expect_payloads(clients, "3", "4", "5", "6")
    assert swarm.count_drops(name) == {}


def test_a_value_does_not_wait_for_a_delivered_command(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    doser = find_cell(swarm, failed_nodes, keeps_majority=True)
    clients = store_sessions(connect_raw, doser, 2)
    swarm.emit_events(doser, ("dose", 1, ONE_SHOT))
    expect_payloads(clients, "1")
    close_clients(swarm, clients)
    with pause_nodes(failed_nodes):
        clients = map_concurrently(connect_raw, CLIENT_IDS)
        assert swarm.read_metric("provisional_connections_total") > 0
        swarm.emit_events(doser, ("stop", 2))
        start_time = time.monotonic()
        expect_payloads(clients, "2")
        assert time.monotonic() - start_time < OUTAGE_SECONDS


@pytest.mark.parametrize("is_connected", [False, True], ids=["resumed", "connected"])
def test_no_command_follows_a_later_value_of_an_earlier_connection(
    swarm, connect_raw, is_connected
):
    failed_nodes = swarm.nodes[2:5]
    name = find_cell(swarm, failed_nodes, keeps_majority=True)
    clients = store_sessions(connect_raw, name, 2)
    if not is_connected:
        close_clients(swarm, clients)
    with pause_nodes(failed_nodes):
        swarm.emit_events(name, ("dose", 1, ONE_SHOT), ("stop", 2))
        clients = clients if is_connected else map_concurrently(connect_raw, CLIENT_IDS)
        expect_payloads(clients, "1", "2")
        swarm.kill_nodes(swarm.nodes[:1])
    swarm.emit_events(name, ("dose", 3, ONE_SHOT))
    expect_payloads(map_concurrently(lambda id: connect_raw(id, 1), CLIENT_IDS), "2", "3")
    assert swarm.count_drops(name) == {}


@pytest.mark.parametrize("is_outage_over", [False, True], ids=["in_outage", "after_outage"])
def test_an_exchange_that_the_record_lacks_continues_on_the_next_connection(
    swarm, connect_raw, is_outage_over
):
    def interrupt_exchange(index):
        """Loses the PUBLISH, the PUBREC or the PUBCOMP. Returns the IDs that the client holds."""
        dose = clients[index].receive_publish()
        assert (dose.payload, dose.qos) == ("1", 2)
        if index % 3 == 2:
            clients[index].send_acknowledgement(PUBREC, dose.packet_id)
            clients[index].expect_acknowledgement(PUBREL, dose.packet_id)
        clients[index].close_socket()
        return [dose.packet_id] if index % 3 == 1 else []

    def resume_session(index):
        client = connect_raw(CLIENT_IDS[index], 1)
        payloads = client.receive_payloads_until("2", unreleased_ids=held_ids[index])
        assert payloads == (["2"] if index % 3 else ["1", "2"])
        return client

    failed_nodes, indexes = swarm.nodes[2:5], range(len(CLIENT_IDS))
    name = find_cell(swarm, failed_nodes, keeps_majority=True)
    clients = store_sessions(connect_raw, name, 2)
    with pause_nodes(failed_nodes):
        swarm.emit_events(name, ("dose", 1, ONE_SHOT), ("stop", 2))
        held_ids = map_concurrently(interrupt_exchange, indexes)
        if is_outage_over:
            swarm.kill_nodes(swarm.nodes[:1])
        else:
            clients = map_concurrently(resume_session, indexes)
    if is_outage_over:
        clients = map_concurrently(resume_session, indexes)
    swarm.emit_events(name, ("dose", 3, ONE_SHOT))
    expect_payloads(clients, "3")
    assert swarm.count_drops(name) == {}


def test_a_command_that_reaches_the_record_without_its_position_arrives_once(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    name = find_cell(swarm, failed_nodes, keeps_majority=True)
    close_clients(swarm, store_sessions(connect_raw, name, 2))
    with pause_nodes(failed_nodes):
        clients = map_concurrently(connect_raw, CLIENT_IDS)
        assert swarm.read_metric("provisional_connections_total") > 0
        swarm.emit_events(
            name, ("dose", 1, ONE_SHOT), ("stop", 2), ("dose", 3, ONE_SHOT), ("level", 4)
        )
        assert {client.receive_publish().payload for client in clients} == {"1"}
        for client in clients:
            client.close_socket()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    clients = map_concurrently(connect_raw, CLIENT_IDS)
    # No packet shows that a feed has read the commands while their exchanges are open.
    time.sleep(0.5)
    swarm.emit_events(name, ("dose", 5, ONE_SHOT))
    expect_payloads(clients, *"12345")


@pytest.mark.parametrize("is_pattern", [False, True], ids=["one_cell", "pattern"])
def test_a_deleted_command_is_reported_without_the_record(swarm, connect_raw, is_pattern):
    failed_nodes = swarm.nodes[2:5]
    name = find_cell(swarm, failed_nodes, keeps_majority=True)
    close_clients(swarm, store_sessions(connect_raw, "+" if is_pattern else name, 2))
    swarm.emit_events(name, ("dose", 1, ONE_SHOT))
    swarm.run_command(f"cell delete recorder/{name}")
    swarm.emit_events(name, ("dose", 2, ONE_SHOT), ("stop", 3))
    with pause_nodes(failed_nodes):
        clients = map_concurrently(connect_raw, CLIENT_IDS)
        assert swarm.read_metric("provisional_connections_total") > 0
        expect_payloads(clients, "2", "3")
        assert swarm.read_metric("event_gaps_total") == len(clients)
    swarm.emit_events(name, ("dose", 4, ONE_SHOT))
    expect_payloads(clients, "4")
    assert swarm.read_metric("event_gaps_total") == len(clients)


def test_no_command_follows_a_later_value_after_a_double_failure(swarm, connect_raw):
    def is_ready(node):
        return swarm.send_request("GET", "/readyz", node=node)[0] == 200

    def receive_fallback(index):
        clients[index].send_acknowledgement(PUBREC, packet_ids[index])
        assert clients[index].receive_publish().payload == "-1"

    def resume_session(index):
        client = connect_raw(CLIENT_IDS[index], 1)
        assert client.receive_publish().payload == "0"
        # The PUBREC may have reached the cell before its outage.
        while (packet := client.receive_packet())[0] != PUBREL:
            assert decode_publish(*packet).packet_id == packet_ids[index]
            client.send_acknowledgement(PUBREC, packet_ids[index])
        assert client.receive_publish().payload == "2"

    failed_nodes = swarm.nodes[2:5]
    name = find_cell(swarm, failed_nodes, keeps_majority=False)
    clients = store_sessions(connect_raw, name, 2)
    swarm.emit_events(name, ("pump", 0, {"expiresInMs": 600_000, "fallback": -1}))
    expect_payloads(clients, "0")
    swarm.emit_events(name, ("dose", 1, ONE_SHOT), ("stop", 2))
    packet_ids = [client.receive_publish().packet_id for client in clients]
    swarm.kill_nodes(failed_nodes)
    # The stop waits for the cell, and only the fallback passes the dose.
    map_concurrently(receive_fallback, range(len(clients)))
    swarm.kill_nodes(swarm.nodes[:1])
    swarm.restart_nodes(failed_nodes)
    wait_until(lambda: all(map(is_ready, swarm.nodes[1:])))
    map_concurrently(resume_session, range(len(clients)))


def resume_at_minority(swarm, connect_raw, name, client_ids):
    """Returns what each client gets of a dose and a stop, on the smaller side of a partition."""
    swarm.select_node(swarm.nodes[2]).emit_events(name, ("dose", 1, ONE_SHOT), ("stop", 2))
    return map_concurrently(lambda id: connect_raw(id, 2).receive_payloads_until("2"), client_ids)


def test_a_minority_sends_no_command_to_a_filter_that_may_be_removed(swarm, connect_raw):
    minority = swarm.nodes[2:5]
    name = find_cell(swarm, minority, keeps_majority=False)
    clients = store_sessions(connect_raw, name, 2)
    packet = encode_packet(UNSUBSCRIBE, b"\0\1" + encode_strings(f"cells/recorder/{name}/events/#"))
    for client in clients:
        client.add_subscription(f"cells/recorder/{name}/events/stop", 2)
    with swarm.isolate_nodes(minority):
        for client in clients:
            client.send_bytes(packet)
        # The minority would select commands by the filter, so no client may learn of its removal.
        sockets = [client.socket for client in clients]
        assert select.select(sockets, [], [], OUTAGE_SECONDS)[0] == []
    for client in clients:
        client.expect_acknowledgement(UNSUBACK)
    close_clients(swarm, clients)
    with swarm.isolate_nodes(minority):
        assert resume_at_minority(swarm, connect_raw, name, CLIENT_IDS) == [["2"]] * len(clients)


def test_a_queued_command_survives_a_resumption_at_a_minority(swarm, connect_raw):
    minority = swarm.nodes[2:5]
    name = find_cell(swarm, minority, keeps_majority=False)
    close_clients(swarm, store_sessions(connect_raw, name, 2))
    with swarm.isolate_nodes(minority):
        histories = resume_at_minority(swarm, connect_raw, name, CLIENT_IDS)
    assert histories == [["1", "2"]] * len(histories)


@pytest.mark.parametrize(
    "has_node_failed", [False, True], ids=["same_connection", "next_connection"]
)
def test_a_cancellation_at_a_minority_is_reported_before_its_value(
    swarm, connect_raw, has_node_failed
):
    minority = swarm.nodes[2:5]
    doser, relay = sorted(find_cell(swarm, minority, keeps_majority=False) for _ in range(2))
    for name in [doser, relay]:
        clients = store_sessions(connect_raw, name, 2)
        # A consumer stores the last 8 filters, so it cannot confirm the first.
        for client, index in itertools.product(clients, range(8) if name == doser else []):
            client.add_subscription(f"cells/recorder/{name}/events/unused-{index}", 2)
        close_clients(swarm, clients)
    with swarm.isolate_nodes(minority):
        side = swarm.select_node(minority[0])
        side.emit_events(doser, ("dose", 1, ONE_SHOT), ("dose", 2, ONE_SHOT), ("stop", 3))
        side.emit_events(relay, ("power", 4))
        clients = map_concurrently(lambda id: connect_raw(id, 2), CLIENT_IDS)
        histories = map_concurrently(
            lambda client: client.receive_payloads_until("3", "4"), clients
        )
        # The value of `relay` does not share the wait of the stop.
        cancelled_count = histories.count(["4", "3"])
        complete_count = sum(sorted(history) == list("1234") for history in histories)
        assert 0 < cancelled_count == len(clients) - complete_count, histories
        assert swarm.read_metric("event_gaps_total", 2) == 2 * cancelled_count
        if has_node_failed:
            swarm.kill_nodes(minority[:1])
    swarm.emit_events(doser, ("dose", 5, ONE_SHOT))
    if has_node_failed:
        histories = map_concurrently(
            lambda id: sorted(connect_raw(id, 1).receive_payloads_until("4", "5")), CLIENT_IDS
        )
        assert histories == [["3", "4", "5"]] * len(clients)
        # The first reports were lost with their node.
        assert swarm.count_drops(doser)["event_gap"] >= 2 * cancelled_count
    else:
        expect_payloads(clients, "5")
        assert swarm.read_metric("event_gaps_total", 2) == 2 * cancelled_count


def test_a_cancelled_command_stays_cancelled_without_the_record(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    name = find_cell(swarm, failed_nodes, keeps_majority=True)
    clients = store_sessions(connect_raw, "+", 2)
    swarm.emit_events(name, ("dose", 1, ONE_SHOT), ("stop", 2))
    assert {client.receive_publish().payload for client in clients} == {"1"}
    close_clients(swarm, clients)
    clients = map_concurrently(connect_raw, CLIENT_IDS)
    for payload in "12":
        assert {client.receive_publish().payload for client in clients} == {payload}
    close_clients(swarm, clients)
    with pause_nodes(failed_nodes):
        expect_payloads(map_concurrently(connect_raw, CLIENT_IDS), "2")
        assert swarm.read_metric("provisional_connections_total") > 0


@known_issue(
    "a majority sends the commands of a session that a clean start at a minority has ended"
)
def test_known_issue_an_ended_session_gets_no_command_across_a_partition(swarm, connect_raw):
    def resume_session(client_id):
        client = connect_raw(client_id)
        return client.receive_payloads_until("2") if client.is_session_present else []

    minority = swarm.nodes[2:5]
    name = find_cell(swarm, minority, keeps_majority=True)
    close_clients(swarm, store_sessions(connect_raw, name, 2))
    with swarm.isolate_nodes(minority):
        map_concurrently(lambda id: connect_raw(id, 2, is_clean=True), CLIENT_IDS)
        swarm.emit_events(name, ("dose", 1, ONE_SHOT), ("stop", 2))
        previous_count = swarm.read_metric("provisional_connections_total")
        histories = map_concurrently(resume_session, CLIENT_IDS)
        provisional_count = swarm.read_metric("provisional_connections_total") - previous_count
    # The records of the provisional connections have committed their clean starts.
    excess_count = histories.count(["1", "2"]) - (len(CLIENT_IDS) - provisional_count)
    check_known_issue(excess_count <= 0, f"{excess_count} ended sessions got the dose")


def test_no_dose_follows_a_stop_after_an_unrecorded_unsubscribe(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    name = find_cell(swarm, failed_nodes, keeps_majority=True)
    clients = store_sessions(connect_raw, name, 2)
    for client in clients:
        client.add_subscription(f"cells/recorder/{name}/events/stop", 2)
        wait_for_record(client)
    packet = encode_packet(UNSUBSCRIBE, b"\0\1" + encode_strings(f"cells/recorder/{name}/events/#"))
    with pause_nodes(failed_nodes):
        for client in clients:
            # The removal waits behind this write, which the record may yet commit.
            client.send_subscribe(["unrouted"], 2)
        for client in clients:
            assert client.receive_packet()[0] == SUBACK
            client.send_bytes(packet + encode_packet(PINGREQ))
            while client.receive_packet()[0] != PINGRESP:
                pass
        swarm.emit_events(name, ("dose", 1, ONE_SHOT), ("stop", 2))
        # A filter stays until its record has lost it.
        first_payloads = [receive_commands(client, 1) for client in clients]
        assert ["1"] in first_payloads
        for client, payloads in zip(clients, first_payloads, strict=True):
            assert payloads == ["2"] or payloads + receive_commands(client, 1) == ["1", "2"]
        swarm.kill_nodes(swarm.nodes[:1])
    swarm.emit_events(name, ("stop", 3))
    expect_payloads(map_concurrently(lambda id: connect_raw(id, 1), CLIENT_IDS), "3")


def test_a_device_that_subscribes_again_needs_no_replica_of_its_record(start_swarm):
    def connect_client(client_id, node_index=0):
        client = RawClient(swarm.get_port(node_index))
        client.open_session(swarm.token, client_id)
        return client

    def resume_session(client_id):
        client = connect_client(client_id, swarm.nodes.index(room[1]))
        client.send_subscribe([topic_filter], 2)
        payloads = receive_commands(client, 3)
        client.close_socket()
        return payloads

    # Three of eleven nodes have no replica of about one record in eight.
    swarm = start_swarm(node_count=11)
    name = swarm.find_recorder(lambda replicas: swarm.nodes[-1] in replicas)
    others = [node for node in swarm.list_replicas(f"recorder/{name}") if node != swarm.nodes[-1]]
    room = [*others[:2], swarm.nodes[-1]]
    topic_filter = f"cells/recorder/{name}/events/#"
    close_clients(swarm, store_sessions(connect_client, name, 2))
    with swarm.isolate_nodes(room):
        swarm.emit_events(name, ("dose", 1, ONE_SHOT), ("dose", 2, ONE_SHOT), ("stop", 3))
        swarm.kill_nodes(room[1:2])
        swarm.restart_nodes(room[1:2])
        wait_until(
            lambda: (
                swarm.send_request("POST", f"/v1/cells/recorder/{name}/list", node=room[1])[0]
                == 200
            )
        )
        assert map_concurrently(resume_session, CLIENT_IDS) == [["1", "2", "3"]] * len(CLIENT_IDS)
