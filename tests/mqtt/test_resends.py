"""Publishes that a client sends again, without node failures."""

import pytest
from known_issues import check_known_issue, known_issue
from raw_client import (
    DISCONNECT,
    PUBACK,
    PUBCOMP,
    PUBREC,
    PUBREL,
    RawClient,
    encode_connect,
    encode_publish,
)
from support import wait_until
from version_5_client import Version5Client

HANDLER_ERROR, RECEIVE_MAXIMUM_EXCEEDED = 0x83, 0x93
RETAIN = 0x01
PUMP_SOURCE = """
export const readOnly = ["isRunning"];
export default {
  start(cell) {
    if (cell.state.get("on")) throw new Error("already running");
    cell.state.put("on", true);
  },
  stop: (cell) => cell.state.put("on", false),
  isRunning: (cell) => cell.state.get("on"),
};
"""


@pytest.fixture
def connect_version_5(swarm, name):
    clients = []

    def create_client(node_index=0, **options):
        clients.append(Version5Client(swarm.get_port(node_index), swarm.token, name, **options))
        return clients[-1]

    yield create_client
    for client in clients:
        client.close_socket()


@pytest.fixture
def running_pump(swarm, name, tmp_path):
    (tmp_path / "pump.js").write_text(PUMP_SOURCE)
    swarm.run_command("deploy --type strict-pump", tmp_path / "pump.js")
    swarm.call_method(f"strict-pump/{name}", "start")
    return f"strict-pump/{name}"


def test_answers_the_resend_of_a_failed_qos_2_publish_with_its_failure(
    swarm, connect_version_5, running_pump
):
    # The client loses the PUBRECs of the first two connections.
    for node_index in range(3):
        client = connect_version_5(node_index)
        for packet_id, method in [(1, "start"), (2, "stop")]:
            client.send_publish(
                f"cells/{running_pump}/{method}", "null", 2, packet_id, node_index > 0
            )
        assert [client.receive_reason_code(packet_id=number) for number in (1, 2)] == [
            HANDLER_ERROR,
            0,
        ]
    assert swarm.call_method(running_pump, "isRunning") is False


def test_runs_a_new_qos_2_publish_with_the_packet_id_of_a_failed_one(
    swarm, connect_version_5, running_pump
):
    client = connect_version_5()
    client.send_publish(f"cells/{running_pump}/start", "null", 2)
    assert client.receive_reason_code() == HANDLER_ERROR
    swarm.call_method(running_pump, "stop")
    client = connect_version_5(node_index=1)
    client.send_publish(f"cells/{running_pump}/start", "null", 2)
    assert client.receive_reason_code() == 0
    assert swarm.call_method(running_pump, "isRunning") is True


def test_forgets_a_failure_once_a_later_exchange_is_released(
    swarm, connect_version_5, running_pump
):
    client = connect_version_5()
    client.send_publish(f"cells/{running_pump}/start", "null", 2)
    assert client.receive_reason_code() == HANDLER_ERROR
    client.send_publish(f"cells/{running_pump}/stop", "null", 2, packet_id=2)
    assert client.receive_reason_code(packet_id=2) == 0
    client.send_acknowledgement(PUBREL, 2)
    assert client.receive_reason_code(PUBCOMP, 2) == 0
    # The first attempt of this new publish was lost with its connection.
    client = connect_version_5(node_index=1)
    client.send_publish(f"cells/{running_pump}/start", "null", 2, is_duplicate=True)
    assert client.receive_reason_code() == 0


@pytest.mark.parametrize("is_persistent", [False, True])
def test_ignores_a_qos_2_resend_that_crosses_its_failure(
    swarm, connect_version_5, running_pump, is_persistent
):
    client = connect_version_5(is_persistent=is_persistent)
    client.send_publish(f"cells/{running_pump}/start", "null", 2)
    assert client.receive_reason_code() == HANDLER_ERROR
    swarm.call_method(running_pump, "stop")
    client.send_publish(f"cells/{running_pump}/start", "null", 2, is_duplicate=True)
    client.send_publish(f"cells/{running_pump}/isRunning", "null", 1, packet_id=2)
    assert client.receive_reason_code(PUBACK, 2) == 0
    assert swarm.call_method(running_pump, "isRunning") is False


def test_recognizes_a_qos_2_resend_after_its_routes_are_renamed(swarm, connect_raw, name):
    options = f"--topic {name}/dose --cell recorder/{name} --method record"
    for node_index, prefix in enumerate(["old", "new"]):
        route_names = [f"{prefix}-{name}-{index}" for index in range(2)]
        for route_name in route_names:
            swarm.run_command(f"route add {route_name} {options}")
        client = connect_raw(name, node_index)
        client.send_publish(f"{name}/dose", 5, qos=2, is_duplicate=node_index > 0)
        client.expect_acknowledgement(PUBREC)
        for route_name in route_names:
            swarm.run_command("route remove", route_name)
        assert swarm.list_records(name) == [5, 5]


@pytest.mark.parametrize("change", ["field", "map", "cell", "name"])
def test_recognizes_a_qos_2_resend_after_its_route_is_replaced(swarm, connect_raw, name, change):
    # The sender of a device's own message ID depends on the name of the route.
    template, suffix = ("{sender}/{sequence}", "sensor/1") if change == "name" else ("dose", "dose")
    route = {"name": name, "cell": name, "field": "/a", "map": "0=0"}
    replacement = {"name": f"{name}-new", "cell": f"{name}-new", "field": "/b", "map": "5=6"}
    topic, payload = f"{name}/{suffix}", '{"a": 5, "b": 6}'
    for node_index in range(3):
        swarm.run_command(
            f"route add {route['name']} --topic {name}/{template} --cell recorder/{route['cell']} "
            f"--method record --field {route['field']} --map {route['map']}"
        )
        client = connect_raw(name, node_index)
        client.send_publish(topic, payload, qos=2, is_duplicate=node_index > 0)
        client.expect_acknowledgement(PUBREC)
        swarm.run_command("route remove", route["name"])
        assert [swarm.list_records(cell) for cell in [name, f"{name}-new"]] == [[5], []]
        route[change] = replacement[change]
    expected_drops = {"duplicate": 2} if change == "name" else {}
    wait_until(lambda: swarm.count_drops(name) == expected_drops)


@pytest.mark.parametrize("count", [1, 600])
def test_ignores_qos_1_resends_that_cross_prompt_pubacks(swarm, connect_raw, name, count):
    client, topic = connect_raw(name, is_clean=True), f"cells/recorder/{name}/record"
    packet_ids = range(1, count + 1)
    for is_duplicate in [False, True]:
        for packet_id in packet_ids:
            client.send_publish(topic, packet_id, 1, packet_id, is_duplicate)
        if is_duplicate:
            client.send_publish(topic, 0, 1, count + 1)
        for packet_id in [count + 1] if is_duplicate else packet_ids:
            client.expect_acknowledgement(PUBACK, packet_id)
    assert swarm.list_records(name) == [*packet_ids, 0]


def test_disconnects_a_client_that_exceeds_receive_maximum(connect_version_5, name):
    client, topic = connect_version_5(is_persistent=False), f"cells/recorder/{name}/list"
    for packet_id in range(1, 1025):
        client.send_publish(topic, "null", 2, packet_id)
    assert [client.receive_packet()[0] for _ in range(1024)] == [PUBREC] * 1024
    client.send_publish(topic, "null", 2, 1025)
    first_byte, body = client.receive_packet()
    assert (first_byte, body[0]) == (DISCONNECT, RECEIVE_MAXIMUM_EXCEEDED)


@known_issue("paho 2.1 publishes a released QoS 2 message again if its PUBCOMP is lost")
def test_known_issue_ignores_a_publish_that_paho_repeats_after_a_lost_pubcomp(
    swarm, connect_raw, name
):
    # The client does not see the first PUBCOMP, and an attempt to reconnect fails in between.
    for node_index in range(2):
        client = connect_raw(name, node_index)
        client.send_publish(f"cells/recorder/{name}/record", 7, qos=2)
        client.expect_acknowledgement(PUBREC)
        client.send_acknowledgement(PUBREL)
        client.expect_acknowledgement(PUBCOMP)
    records = swarm.list_records(name)
    assert records in ([7], [7, 7])
    check_known_issue(records == [7], "the repeated publish ran twice")


@known_issue("a Mosquitto bridge publishes its retained messages again at each connection")
def test_known_issue_ignores_the_retained_messages_that_a_bridge_repeats(swarm, name):
    """Sends the packets of Mosquitto 2.0.11, with the bridge flag in the protocol level."""
    for packet_id in [4, 14]:
        client = RawClient(swarm.get_port(0))
        client.send_bytes(encode_connect(swarm.token, name, level=0x84))
        client.receive_connack()
        first_byte, *remainder = encode_publish(f"tele/{name}/LWT", 7, 1, packet_id)
        client.send_bytes(bytes([first_byte | RETAIN, *remainder]))
        client.expect_acknowledgement(PUBACK, packet_id)
        client.close_socket()
    records = swarm.list_records(name)
    assert records in ([7], [7, 7])
    check_known_issue(records == [7], "the retained message ran twice")


@known_issue("MQTT 3.1.1 acknowledges a publish that has failed")
def test_known_issue_tells_a_version_3_client_of_a_failed_publish(swarm, connect_raw, name):
    client = connect_raw(name, is_clean=True)
    client.send_publish(f"cells/recorder/{name}/fail", 7, qos=1)
    packet = client.receive_packet()
    assert swarm.count_drops(name) == {"handler_error": 1}
    check_known_issue(packet != (PUBACK, b"\0\1"), "the PUBACK is that of a success")
