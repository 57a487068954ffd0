"""A queued command must survive a reconnection while the record of its session has no majority."""

import contextlib
import time

from known_issues import check_known_issue, known_issue
from raw_client import PUBACK
from support import ONE_SHOT
from test_delivery_faults import map_concurrently, store_session

CLIENT_IDS = [f"device-{index}" for index in range(20)]


def receive_payloads(client):
    payloads = []
    client.socket.settimeout(9)
    with contextlib.suppress(TypeError, OSError):
        while "dose" not in payloads:
            publish = client.receive_publish()
            payloads.append(publish.payload.strip('"'))
            if publish.qos:
                client.send_acknowledgement(PUBACK, publish.packet_id)
    return payloads


@known_issue("the replay of a current value cancels the queued commands of other topics")
def test_known_issue_a_queued_command_survives_a_resumption_in_an_outage(swarm, connect_raw):
    unreachable_nodes = swarm.nodes[2:5]
    name = swarm.find_recorder(
        lambda replicas: (
            replicas[0] not in unreachable_nodes
            and not all(other in replicas for other in unreachable_nodes)
        )
    )
    topic_filter = f"cells/recorder/{name}/events/#"
    for client in map_concurrently(
        lambda client_id: store_session(connect_raw, client_id, topic_filter, 1), CLIENT_IDS
    ):
        client.close_socket()
    time.sleep(1)
    swarm.emit_events(name, ("dose", "dose", ONE_SHOT), ("level", "level"))

    with swarm.isolate_nodes(unreachable_nodes):
        clients = map_concurrently(connect_raw, CLIENT_IDS)
        time.sleep(3)
    results = map_concurrently(receive_payloads, clients)
    lost_count = sum("level" in payloads and "dose" not in payloads for payloads in results)
    check_known_issue(lost_count == 0, f"{lost_count} of {len(clients)} sessions lost the dose")
    assert all("dose" in payloads for payloads in results), results
