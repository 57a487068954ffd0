"""The kernel's buffers of a node's connections fit into its memory budget."""

import contextlib
import socket
import time
from pathlib import Path
from urllib.parse import urlsplit

from known_issues import check_known_issue, known_issue
from support import TIMEOUT_SECONDS

CONNECTION_COUNT = 500
ETHERNET_SEGMENT_BYTES = 1460
# The part of the budget that connections and buffers share. See docs/flow-control.md.
SHARED_BYTES = 22 << 20


def count_queued_bytes(port):
    """Returns the bytes in the send and receive queues of the sockets with the local `port`."""
    rows = map(str.split, Path("/proc/thread-self/net/tcp").read_text().splitlines()[1:])
    queues = [row[4] for row in rows if row[1].endswith(f":{port:04X}")]
    return sum(int(length, 16) for queue in queues for length in queue.split(":"))


@known_issue("the kernel's socket buffers are not charged")
def test_socket_buffers_of_clients_that_do_not_read_fit_into_the_budget(start_swarm):
    swarm = start_swarm()
    url = urlsplit(swarm.nodes[0]["url"])
    request = f"GET /v1/members HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {swarm.token}\r\n\r\n"
    with contextlib.ExitStack() as stack:
        for _ in range(CONNECTION_COUNT):
            connection = stack.enter_context(socket.socket())
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, ETHERNET_SEGMENT_BYTES)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 128 << 10)
            connection.connect((url.hostname, url.port))
            connection.send(1000 * request.encode(), socket.MSG_DONTWAIT)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            byte_count = count_queued_bytes(url.port)
            check_known_issue(byte_count <= SHARED_BYTES, f"the sockets hold {byte_count} bytes")
            time.sleep(0.1)
