"""Commands and later values of their cell, across connections while records have no majority."""

import time

import pytest
from known_issues import check_known_issue, known_issue
from support import ONE_SHOT, pause_nodes, wait_until
from test_delivery_faults import CLIENT_IDS, find_cell, map_concurrently, store_session

# The limit of a failover.
OUTAGE_SECONDS = 5


def store_sessions(connect_raw, name, qos):
    topic_filter = f"cells/recorder/{name}/events/#"
    return map_concurrently(
        lambda client_id: store_session(connect_raw, client_id, topic_filter, qos), CLIENT_IDS
    )


def close_clients(swarm, clients):
    for client in clients:
        client.close_socket()
    wait_until(lambda: swarm.read_metric("connections") == 0)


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


def test_a_value_that_waits_for_a_command_delays_no_other_cell(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    doser, relay = [find_cell(swarm, failed_nodes, keeps_majority=True) for _ in range(2)]
    close_clients(swarm, store_sessions(connect_raw, "+", 1))
    swarm.emit_events(doser, ("dose", 1, ONE_SHOT), ("level", 2))
    with pause_nodes(failed_nodes):
        clients = map_concurrently(connect_raw, CLIENT_IDS)
        swarm.emit_events(relay, ("power", 3))
        histories = map_concurrently(lambda client: client.receive_payloads_until("3"), clients)
    assert ["3"] in histories
    for client, history in zip(clients, histories, strict=True):
        if "2" not in history:
            history += client.receive_payloads_until("2")
        assert [payload for payload in history if payload != "3"] == ["1", "2"]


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


@known_issue("a value cancels queued commands once it has waited 10 s for an unread record")
def test_known_issue_a_queued_command_survives_a_resumption_in_a_long_outage(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    name = find_cell(swarm, failed_nodes, keeps_majority=True)
    close_clients(swarm, store_sessions(connect_raw, name, 2))
    swarm.emit_events(name, ("dose", 1, ONE_SHOT), ("stop", 2))
    with pause_nodes(failed_nodes):
        clients = map_concurrently(connect_raw, CLIENT_IDS)
        histories = map_concurrently(lambda client: client.receive_payloads_until("2"), clients)
    assert all(history in [["1", "2"], ["2"]] for history in histories)
    check_known_issue(["2"] not in histories, f"{histories.count(['2'])} sessions lost the dose")


@pytest.mark.parametrize("is_connected", [False, True], ids=["passed", "sent"])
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
        histories = map_concurrently(lambda client: client.receive_payloads_until("2"), clients)
        swarm.kill_nodes(swarm.nodes[:1])
    passed_count = histories.count(["2"])
    assert histories.count(["1", "2"]) == len(clients) - passed_count
    assert (passed_count == 0) == is_connected
    swarm.emit_events(name, ("dose", 3, ONE_SHOT))

    def resume_session(client_id):
        return connect_raw(client_id, 1).receive_payloads_until("3")

    assert map_concurrently(resume_session, CLIENT_IDS) == [["2", "3"]] * len(clients)
    assert swarm.read_metric("event_gaps_total", 1) >= passed_count
    assert swarm.count_drops(name)["event_gap"] == swarm.read_metric("event_gaps_total", 1)
