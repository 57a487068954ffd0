"""Connections without a token must not keep clients that have one from a node."""

import contextlib
import http.client
import resource
import socket
import time
from urllib.parse import urlsplit

import pytest

UNFINISHED_HEAD = b"GET /healthz HTTP/1.1\r\n"
WRONG_TOKEN_REQUEST = b"GET /v1/members HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer x\r\n\r\n"
TLS_HANDSHAKE_BYTE = b"\x16"


@pytest.fixture
def swarm(start_swarm, max_connections):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    return start_swarm(f"--max-connections={max_connections}")


@pytest.fixture
def exit_stack():
    with contextlib.ExitStack() as stack:
        yield stack


def create_http_connection(swarm, exit_stack):
    connection = http.client.HTTPConnection(urlsplit(swarm.nodes[0]["url"]).netloc, timeout=30)
    return exit_stack.enter_context(contextlib.closing(connection))


def request_status(swarm, connection):
    connection.request("GET", "/v1/members", headers={"Authorization": f"Bearer {swarm.token}"})
    with connection.getresponse() as response:
        response.read()
        return response.status


@pytest.mark.parametrize(
    ("max_connections", "idle_count", "first_bytes"),
    [
        pytest.param(50, 50, b"", id="slots"),
        pytest.param(50, 150, b"", id="slots-and-refusals"),
        pytest.param(50, 150, WRONG_TOKEN_REQUEST, id="wrong-token"),
        pytest.param(2560, 1500, UNFINISHED_HEAD, id="http-memory"),
        pytest.param(2560, 1100, TLS_HANDSHAKE_BYTE, id="tls-memory"),
    ],
)
def test_token_holder_connects_beside_idle_connections(
    swarm, connect_raw, exit_stack, idle_count, first_bytes
):
    earlier_client, earlier_device = create_http_connection(swarm, exit_stack), connect_raw("a")
    assert request_status(swarm, earlier_client) == 200
    for _ in range(idle_count):
        connection = socket.create_connection((earlier_client.host, earlier_client.port))
        with contextlib.suppress(ConnectionError):
            exit_stack.enter_context(connection).sendall(first_bytes)

    def is_admitted():
        with contextlib.suppress(ConnectionError):
            return request_status(swarm, create_http_connection(swarm, exit_stack)) == 200

    # A node closes no connection while it has a backlog of handshakes. They time out after 20 s.
    deadline = time.monotonic() + 10 * (first_bytes == TLS_HANDSHAKE_BYTE)
    while not is_admitted():
        assert time.monotonic() < deadline, "a client with a token was refused"
        time.sleep(0.1)
    connect_raw("b").exchange_ping()
    earlier_device.exchange_ping()
    assert request_status(swarm, earlier_client) == 200


@pytest.mark.parametrize("max_connections", [50])
def test_full_node_closes_no_connection_that_has_a_token(swarm, connect_raw, exit_stack):
    devices = [connect_raw(f"device-{index}") for index in range(25)]
    clients = [create_http_connection(swarm, exit_stack) for _ in range(26)]
    for _ in range(2):
        assert [request_status(swarm, client) for client in clients] == [200] * 25 + [429]
    for device in devices:
        device.exchange_ping()
