"""A subscriber's commands and values while links, cells, session records or routes are missing."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from fault_swarm import cut_links
from raw_client import (
    PUBACK,
    PUBCOMP,
    PUBREC,
    PUBREL,
    SUBACK,
    RawClient,
    decode_publish,
    encode_packet,
    encode_strings,
)
from support import ONE_SHOT, pause_nodes, wait_until

# Two sevenths of the session records have a replica on each of three nodes.
CLIENT_IDS = [f"device-{index}" for index in range(40)]
DORMANCY_SECONDS = 10
UNSUBSCRIBE, UNSUBACK = 0xA2, 0xB0


def map_concurrently(function, items):
    with ThreadPoolExecutor(len(items)) as executor:
        return list(executor.map(function, items))


def wait_for_record(client):
    """A QoS 2 exchange waits until the record has all earlier changes of the session."""
    client.send_publish("cells/recorder/sessions/list", "null", qos=2)
    client.expect_acknowledgement(PUBREC)
    client.send_acknowledgement(PUBREL)
    client.expect_acknowledgement(PUBCOMP)


def store_session(connect_raw, client_id, topic_filter, qos, node_index=0):
    """Returns a client whose filter is in its record. A slow first claim can end a connection."""
    for _ in range(5):
        with contextlib.suppress(AssertionError, TypeError, ConnectionError):
            client = connect_raw(client_id, node_index)
            client.add_subscription(topic_filter, qos)
            wait_for_record(client)
            return client
    raise AssertionError(f"five connections of {client_id} have failed")


def find_cell(swarm, failed_nodes, keeps_majority):
    def accept_replicas(replicas):
        return all(node in replicas for node in failed_nodes) != keeps_majority

    return swarm.find_recorder(accept_replicas)


def count_gaps(swarm):
    """Reads a metric, because `route drops` lists only the last 32 clients."""
    return sum(swarm.read_metric("event_gaps_total", index) for index in [0, 1])


def test_a_wildcard_filter_gets_its_events_through_a_broken_link(swarm, connect_raw):
    node = swarm.nodes[0]
    name = swarm.find_recorder(lambda replicas: replicas[0] not in [node, swarm.nodes[-1]])
    host = swarm.list_replicas(f"recorder/{name}")[0]
    clients = [store_session(connect_raw, "before", "cmnd/#", 1)]
    with cut_links([node], [host]):
        clients.append(connect_raw("during", is_clean=True))
        clients[1].add_subscription("cmnd/#", 1)
        swarm.emit_events(name, ("pump", {"on": False}))
        assert [client.receive_payloads_until("OFF") for client in clients] == [["OFF"]] * 2


def test_a_suback_during_an_outage_precedes_every_later_command(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    names = [find_cell(swarm, failed_nodes, keeps_majority=False) for _ in range(8)]
    for name in names:
        swarm.emit_events(name, ("open", "before the SUBSCRIBE", ONE_SHOT))
    clients = [connect_raw(name, is_clean=True) for name in names]
    with contextlib.ExitStack() as faults:
        with pause_nodes(failed_nodes):
            for name, client in zip(names, clients, strict=True):
                client.send_subscribe([f"valve/{name}"], 2)
            assert all(client.receive_packet()[0] == SUBACK for client in clients)
            # The subscribers' node reads the cells only after the commands have committed.
            faults.enter_context(swarm.isolate_nodes(swarm.nodes[:1]))
            faults.enter_context(pause_nodes(swarm.nodes[:1]))
        map_concurrently(lambda name: swarm.emit_events(name, ("open", 1, ONE_SHOT)), names)
    for name, client in zip(names, clients, strict=True):
        swarm.emit_events(name, ("open", 2, ONE_SHOT))
        assert client.receive_payloads_until("2") == ["1", "2"]


def test_a_node_that_missed_a_route_loses_no_command_unreported(swarm, connect_raw):
    stale_node, name = swarm.nodes[0], "bed"
    swarm.emit_events(name)
    store_session(connect_raw, "away", f"cmnd/{name}/#", 2, node_index=1).close_socket()
    connected = connect_raw("", is_clean=True)
    connected.add_subscription(f"cmnd/{name}/#", 2)
    client_ids = CLIENT_IDS[:8]
    with pause_nodes([stale_node]), swarm.isolate_nodes([stale_node]):
        route = "dose --topic cmnd/{id}/DOSE --cell recorder/{id} --event dose"
        swarm.run_command(f"route add {route}")
        for index, client_id in enumerate(client_ids):
            topic_filter = f"cmnd/{name}/{'#' if index % 2 else 'DOSE'}"
            store_session(connect_raw, client_id, topic_filter, 2, node_index=1).close_socket()
        swarm.emit_events(name, ("dose", 1, ONE_SHOT))
    clients = map_concurrently(connect_raw, [*client_ids, "away"])
    swarm.emit_events(name, ("dose", 2, ONE_SHOT))
    for client in clients:
        assert client.receive_payloads_until("2") == ["1", "2"]
    payloads = connected.receive_payloads_until("2")
    assert payloads == ["1", "2"] or swarm.count_drops(name) == {"event_gap": 1}


def test_filters_keep_their_starts_while_session_records_have_no_majority(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    name = find_cell(swarm, failed_nodes, keeps_majority=True)
    stored_filter, added_filter = [f"cells/recorder/{name}/events/{event}" for event in "ab"]

    def subscribe_client(client_id, topic_filters):
        client = connect_raw(client_id)
        client.send_subscribe(topic_filters, 2)
        packets = []
        while (packet := client.receive_packet())[0] != SUBACK:
            packets.append(packet)
        return client, packets

    for client_id in CLIENT_IDS:
        store_session(connect_raw, client_id, stored_filter, 2).close_socket()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    swarm.emit_events(name, ("b", "before the SUBSCRIBE", ONE_SHOT), ("a", 1, ONE_SHOT))
    with pause_nodes(failed_nodes):
        results = map_concurrently(
            lambda id: subscribe_client(id, [stored_filter, added_filter]), CLIENT_IDS
        )
        assert swarm.read_metric("provisional_connections_total") > 0
        swarm.emit_events(name, ("b", 2, ONE_SHOT))
    for client, packets in results:
        publishes = [decode_publish(*packet) for packet in packets]
        for publish in publishes:
            client.send_acknowledgement(PUBREC, publish.packet_id)
        held_ids = [publish.packet_id for publish in publishes]
        payloads = client.receive_payloads_until("2", unreleased_ids=held_ids)
        assert [publish.payload for publish in publishes] + payloads == ["1", "2"]


def test_a_record_outage_loses_no_value_and_reorders_no_command(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    name = find_cell(swarm, failed_nodes, keeps_majority=True)
    levels = [str(level) for level in range(100)]

    def subscribe_client(client_id):
        return store_session(connect_raw, client_id, f"cells/recorder/{name}/events/#", 1)

    # The first group stays connected, and the second resumes during the outage.
    clients = map_concurrently(subscribe_client, CLIENT_IDS)
    resuming_ids = [f"resuming-{client_id}" for client_id in CLIENT_IDS]
    for client in map_concurrently(subscribe_client, resuming_ids):
        client.close_socket()
    with pause_nodes(failed_nodes):
        clients += map_concurrently(lambda client_id: connect_raw(client_id, 1), resuming_ids)
        assert swarm.read_metric("provisional_connections_total", 1) > 0
        swarm.emit_events(name, ("dose", -3, ONE_SHOT), ("valve", -2))
        histories = [client.receive_payloads_until("-2") for client in clients]
        # The last of these values are still in the node when the records return.
        swarm.emit_events(name, *[("level", int(level)) for level in levels])
    swarm.emit_events(name, ("dose", -1, ONE_SHOT))
    assert histories == [["-3", "-2"]] * len(clients)
    for client in clients:
        assert client.receive_payloads_until("-1") == [*levels, "-1"]
    assert count_gaps(swarm) == 0


def test_commands_of_a_cell_without_a_majority_delay_no_others(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    stalled_name = find_cell(swarm, failed_nodes, keeps_majority=False)
    healthy_name = find_cell(swarm, failed_nodes, keeps_majority=True)
    client = connect_raw("gateway", is_clean=True)
    client.add_subscription("valve/+", 2)
    swarm.emit_events(stalled_name, *[("open", value, ONE_SHOT) for value in range(30)])
    held_ids = [client.receive_publish().packet_id for _ in range(16)]
    with pause_nodes(failed_nodes):
        swarm.emit_events(healthy_name, *[("open", value, ONE_SHOT) for value in range(100, 110)])
        # The commands are over 1 s old by then, so their release needs a read of their cell.
        time.sleep(1)
        for packet_id in held_ids:
            client.send_acknowledgement(PUBREC, packet_id)
        assert client.receive_payloads_until("109") == [str(value) for value in range(100, 110)]
    payloads = client.receive_payloads_until("29", unreleased_ids=held_ids)
    assert payloads == [str(value) for value in range(16, 30)]


def test_an_unsuback_waits_until_the_record_has_lost_the_filter(swarm, connect_raw):
    old_filter, new_filter = [f"cells/recorder/{name}/events/dose" for name in "ab"]
    client = store_session(connect_raw, "doser", old_filter, 2)
    with pause_nodes(swarm.nodes[1:]):
        client.send_bytes(encode_packet(UNSUBSCRIBE, b"\0\1" + encode_strings(old_filter)))
        # No condition shows that the node withholds the UNSUBACK.
        time.sleep(2)
        client.exchange_ping()
    client.expect_acknowledgement(UNSUBACK)
    swarm.kill_nodes(swarm.nodes[:1])
    client = store_session(connect_raw, "doser", new_filter, 2, node_index=1)
    for dose, name in enumerate("ab"):
        swarm.emit_events(name, ("dose", dose, ONE_SHOT))
    assert client.receive_payloads_until("1") == ["1"]


def test_a_subscriber_of_one_cell_gets_its_restored_value(start_swarm, tmp_path):
    source = start_swarm()
    source.emit_events("bed", ("light", 1))
    source.run_command("backup", tmp_path / "site.backup")
    source.kill_nodes(source.nodes)
    swarm = start_swarm()
    client = RawClient(swarm.get_port(0))
    client.open_session(swarm.token, "relay")
    client.add_subscription("cells/recorder/bed/events/light", 1)
    swarm.run_command("restore", tmp_path / "site.backup")
    assert client.receive_payloads_until("1") == ["1"]
    client.close_socket()


def test_a_resumed_wildcard_gets_no_replaced_value_from_a_delayed_push(swarm, connect_raw):
    name = swarm.find_recorder(lambda replicas: replicas[0] not in swarm.nodes[:2])
    host = swarm.list_replicas(f"recorder/{name}")[0]
    # The host pushes to node 0 for this client.
    store_session(connect_raw, "logger", "cmnd/#", 1)
    client_ids = CLIENT_IDS[:4]
    clients = [store_session(connect_raw, id, "cmnd/#", 1, node_index=1) for id in client_ids]
    with cut_links([host], swarm.nodes[:1], is_one_way=True):
        swarm.emit_events(name, ("pump", {"on": True}))
        swarm.emit_events(name, ("pump", {"on": False}))
        for client in clients:
            assert client.receive_payloads_until("OFF") == ["ON", "OFF"]
        clients = map_concurrently(connect_raw, client_ids)
    assert [client.receive_payloads_until("OFF") for client in clients] == [["OFF"]] * len(clients)


def test_a_wildcard_gets_no_gap_for_a_value_of_a_failed_node(swarm, connect_raw):
    client = store_session(connect_raw, "logger", "cells/recorder/+/events/#", 1)
    swarm.emit_events("bed", ("level", 1))
    assert client.receive_payloads_until("1") == ["1"]
    swarm.kill_nodes(swarm.nodes[:1])
    swarm.run_command("cell delete recorder/bed")
    swarm.emit_events("bed", ("level", 2))
    assert connect_raw("logger", 1).receive_payloads_until("2") == ["2"]
    assert swarm.read_metric("event_gaps_total", 1) == 0


def test_a_deleted_dose_is_reported_although_the_host_of_its_cell_fails(swarm, connect_raw):
    name = swarm.find_recorder(
        lambda replicas: replicas[0] not in [swarm.nodes[0], swarm.nodes[-1]]
    )
    host = swarm.list_replicas(f"recorder/{name}")[0]
    store_session(connect_raw, "doser", "cells/recorder/+/events/#", 2).close_socket()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    swarm.emit_events(name, ("dose", 1, ONE_SHOT))
    swarm.run_command(f"cell delete recorder/{name}")
    # No request can show that the cell is dormant without waking it.
    time.sleep(DORMANCY_SECONDS)
    swarm.kill_nodes([host])
    connect_raw("doser")
    wait_until(lambda: swarm.read_metric("event_gaps_total") == 1)


def test_an_added_wildcard_gets_no_earlier_command_from_the_feed_of_its_cell(swarm, connect_raw):
    name = swarm.find_recorder(lambda replicas: replicas[0] != swarm.nodes[0])
    clients = [connect_raw(client_id, is_clean=True) for client_id in CLIENT_IDS[:4]]
    for client in clients:
        for event in ["level", "pump"]:
            client.add_subscription(f"cells/recorder/{name}/events/{event}", 2)
    with cut_links(swarm.list_replicas(f"recorder/{name}")[:1], swarm.nodes[:1], is_one_way=True):
        swarm.emit_events(name, ("dose", "before the SUBSCRIBE", ONE_SHOT))
        for client in clients:
            client.send_subscribe(["cells/recorder/+/events/dose"], 2)
        # No packet shows that the node has read the SUBSCRIBE.
        time.sleep(0.2)
    for client in clients:
        assert client.receive_packet()[0] == SUBACK
    swarm.emit_events(name, ("dose", 1, ONE_SHOT))
    assert [client.receive_payloads_until("1") for client in clients] == [["1"]] * len(clients)


@pytest.mark.parametrize("is_one_packet", [True, False], ids=["one_packet", "wildcard_last"])
def test_new_overlapping_filters_send_no_dose_after_its_stop(swarm, connect_raw, is_one_packet):
    def receive_publishes_until_suback(client):
        publishes, missing_count = [], 1 if is_one_packet else 2
        while missing_count:
            if (packet := client.receive_packet())[0] == SUBACK:
                missing_count -= 1
            else:
                publishes.append(decode_publish(*packet))
        return publishes

    name = swarm.find_recorder(
        lambda replicas: replicas[0] not in [swarm.nodes[0], swarm.nodes[-1]]
    )
    filters = [f"cells/recorder/{name}/events/{event}" for event in ["stop", "level"]]
    filters.append("cells/recorder/+/events/dose")
    clients = [connect_raw(client_id, is_clean=True) for client_id in CLIENT_IDS[:4]]
    with (
        ThreadPoolExecutor(1) as executor,
        pause_nodes(swarm.list_replicas(f"recorder/{name}")[:1]),
    ):
        call = executor.submit(swarm.emit_events, name, ("dose", 1, ONE_SHOT), ("stop", 2))
        for topic_filters in [filters] if is_one_packet else [filters[:2], filters[2:]]:
            time.sleep(0.04)
            for client in clients:
                client.send_subscribe(topic_filters, 2)
        call.result()
    histories = map_concurrently(receive_publishes_until_suback, clients)
    swarm.emit_events(name, ("dose", 3, ONE_SHOT))
    for client, publishes in zip(clients, histories, strict=True):
        for publish in publishes:
            client.send_acknowledgement([PUBACK, PUBREC][publish.qos - 1], publish.packet_id)
        payloads = [publish.payload for publish in publishes] + client.receive_payloads_until("3")
        # The dose may precede the start of its filter.
        assert list(dict.fromkeys(payloads)) in (["1", "2", "3"], ["2", "3"])


def test_a_wildcard_that_is_added_in_an_outage_passes_no_command(swarm, connect_raw):
    minority = swarm.nodes[2:5]
    name, side = find_cell(swarm, minority, keeps_majority=False), swarm.select_node(minority[0])
    clients = [connect_raw("", is_clean=True) for _ in CLIENT_IDS]
    for client in clients:
        client.add_subscription(f"cells/recorder/{name}/events/dose", 2)
    with swarm.isolate_nodes(minority):
        # The large events make the read of the first filter slower than that of the wildcard.
        side.emit_events(name, ("dose", 1, ONE_SHOT), *[("log", "x" * 2000, ONE_SHOT)] * 25)
        # No packet shows that the feeds count the cell as unavailable.
        time.sleep(7)
        map_concurrently(
            lambda client: client.add_subscription("cells/recorder/+/events/+", 2), clients
        )
        side.emit_events(name, ("dose", 2, ONE_SHOT))
    histories = map_concurrently(lambda client: client.receive_payloads_until("2"), clients)
    assert histories == [["1", "2"]] * len(clients)
