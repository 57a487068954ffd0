"""A cancelled command in a session's record, whose cancellation the cell has evicted."""

from raw_client import RawClient
from support import ONE_SHOT


def test_command_stays_cancelled_after_512_names_have_ended(start_swarm):
    swarm = start_swarm()

    def connect_client(node_index):
        client = RawClient(swarm.get_port(node_index))
        client.open_session(swarm.token, "pump")
        return client

    swarm.emit_events("a", ("pump", 1))
    client = connect_client(0)
    client.add_subscription("cells/recorder/a/events/pump", 2)
    client.receive_payloads_until("1")
    swarm.emit_events("a", ("pump", 500, ONE_SHOT))
    assert client.receive_publish().payload == "500"
    client.close_socket()
    swarm.emit_events("a", ("pump", 2), ("pump", 3, ONE_SHOT))
    for start in range(0, 600, 100):
        names = [f"job-{index}" for index in range(start, start + 100)]
        swarm.emit_events(
            "a", *[(name, 1, options) for name in names for options in ({}, ONE_SHOT)]
        )
    swarm.emit_events("a", ("pump", 4, ONE_SHOT))
    client = connect_client(1)
    payloads = client.receive_payloads_until("4")
    client.close_socket()
    assert payloads == ["4"]
