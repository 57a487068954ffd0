"""Waiting commands and QoS 2 resends while routes or filters change."""

import time

import pytest
from overload_retries import retry_overloaded_requests
from raw_client import (
    PUBREC,
    encode_packet,
    encode_strings,
)
from support import ONE_SHOT, wait_until
from test_delivery import receive_commands
from test_delivery_faults import UNSUBACK, UNSUBSCRIBE, store_session, wait_for_record

__all__ = ["retry_overloaded_requests"]

MAX_INFLIGHT_COUNT = 16
ALARM_FILTER = "cells/recorder/other/events/alarm"
# A wildcard normally keeps no token of a value that is this much older than its connection.
OLD_VALUE_SECONDS = 5.2


def add_event_route(swarm, event, cell_name="{id}"):
    options = f"--topic out/{cell_name}/{event} --cell recorder/{cell_name} --event {event}"
    swarm.run_command(f"route add {event} {options}")


def emit_doses(swarm, payloads):
    swarm.emit_events("a", *[("dose", payload, ONE_SHOT) for payload in payloads])


def receive_inflight_doses(client):
    """Acknowledges none of the doses, so that all later ones wait at the node."""
    doses = [client.receive_publish() for _ in range(MAX_INFLIGHT_COUNT)]
    assert [int(dose.payload) for dose in doses] == list(range(MAX_INFLIGHT_COUNT))
    return doses


def acknowledge_doses(client, doses):
    for dose in doses:
        client.send_acknowledgement(PUBREC, dose.packet_id)


def wait_for_gap(swarm):
    """The node reports a gap when it applies a route change to a connection with a backlog."""
    wait_until(lambda: swarm.read_metric("event_gaps_total") > 0)


@pytest.mark.parametrize("connection", ["same", "resumed_before_stop", "failed_after_stop"])
def test_no_dose_of_a_returned_route_follows_stop(swarm, connect_raw, connection):
    for event in ["dose", "stop"]:
        add_event_route(swarm, event)
    client = store_session(connect_raw, "doser", "out/#", 2)
    emit_doses(swarm, range(20))
    doses = receive_inflight_doses(client)
    if connection == "resumed_before_stop":
        client.close_socket()
        wait_until(lambda: swarm.read_metric("connections") == 0)
    swarm.run_command("route remove dose --force")
    if connection == "resumed_before_stop":
        swarm.emit_events("a", ("stop", 20))
        time.sleep(OLD_VALUE_SECONDS)
        client = connect_raw("doser")
    else:
        wait_for_gap(swarm)
        acknowledge_doses(client, doses)
        swarm.emit_events("a", ("stop", 20))
    client.receive_payloads_until("20")
    if connection == "failed_after_stop":
        wait_for_record(client)
        swarm.kill_nodes(swarm.nodes[:1])
    add_event_route(swarm, "dose")
    if connection == "failed_after_stop":
        client = connect_raw("doser", 1)
    emit_doses(swarm, [21])
    assert set(client.receive_payloads_until("21")) <= {"20", "21"}


def test_no_dose_follows_a_value_that_another_cell_has_sent_on_its_topic(swarm, connect_raw):
    def move_topic(cell_name):
        swarm.run_command(
            f"route add dose --topic out/dose --cell recorder/{cell_name} --event dose"
        )

    move_topic("a")
    client = store_session(connect_raw, "doser", "out/#", 2)
    emit_doses(swarm, range(20))
    doses = receive_inflight_doses(client)
    move_topic("b")
    wait_for_gap(swarm)
    acknowledge_doses(client, doses)
    swarm.emit_events("b", ("dose", 20))
    client.receive_payloads_until("20")
    move_topic("a")
    emit_doses(swarm, [21])
    assert client.receive_payloads_until("21") == ["21"]


def test_a_wider_route_keeps_the_waiting_commands(swarm, connect_raw):
    add_event_route(swarm, "dose", "a")
    client = store_session(connect_raw, "doser", "out/#", 2)
    emit_doses(swarm, range(40))
    doses = receive_inflight_doses(client)
    add_event_route(swarm, "dose")
    # This shows that the connection has the wider route.
    swarm.emit_events("b", ("dose", -1))
    assert client.receive_payloads_until("-1") == ["-1"]
    acknowledge_doses(client, doses)
    emit_doses(swarm, [40])
    assert client.receive_payloads_until("40") == list(map(str, range(len(doses), 41)))
    assert swarm.read_metric("event_gaps_total") == 0


def emit_burst(swarm, client):
    """Emits more doses than the cell stores. Returns those that are in flight."""
    emit_doses(swarm, range(100))
    doses = receive_inflight_doses(client)
    for start in range(100, 600, 100):
        emit_doses(swarm, range(start, start + 100))
    return doses


def test_an_unsubscribe_that_leaves_one_event_name_keeps_a_burst(swarm, connect_raw):
    client = store_session(connect_raw, "doser", "cells/recorder/+/events/dose", 2)
    client.add_subscription(ALARM_FILTER, 2)
    doses = emit_burst(swarm, client)
    client.send_bytes(encode_packet(UNSUBSCRIBE, b"\0\1" + encode_strings(ALARM_FILTER)))
    client.expect_acknowledgement(UNSUBACK)
    acknowledge_doses(client, doses)
    assert client.receive_payloads_until("599") == list(map(str, range(len(doses), 600)))
    client = connect_raw("doser")
    emit_doses(swarm, [600])
    assert client.receive_payloads_until("600") == ["600"]
    assert swarm.read_metric("event_gaps_total") == 0


def test_a_subscribe_keeps_a_burst(swarm, connect_raw):
    client = store_session(connect_raw, "doser", "cells/recorder/+/events/dose", 2)
    doses = emit_burst(swarm, client)
    client.send_subscribe([ALARM_FILTER], 2)
    acknowledge_doses(client, doses)
    assert receive_commands(client, 600 - len(doses)) == list(map(str, range(len(doses), 600)))
    assert swarm.read_metric("event_gaps_total") == 0


def test_a_route_that_returns_keeps_the_gap_of_a_deleted_cell(swarm, connect_raw):
    add_event_route(swarm, "dose")
    store_session(connect_raw, "doser", "out/#", 2).close_socket()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    emit_doses(swarm, [1])
    swarm.run_command("cell delete recorder/a")
    swarm.run_command("route remove dose --force")
    add_event_route(swarm, "dose")
    emit_doses(swarm, [2])
    assert connect_raw("doser").receive_payloads_until("2") == ["2"]
    assert swarm.read_metric("event_gaps_total") == 1
