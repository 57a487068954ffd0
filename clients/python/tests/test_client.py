import multiprocessing
import os
import pickle
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import islice
from urllib.request import Request, urlopen

import pytest

import cellswarm
from cellswarm import Client, Gap, Message, MessageId


@contextmanager
def serve_mock(handle_request):
    methods = dict.fromkeys(["do_GET", "do_POST", "do_PUT"], handle_request)
    handler_class = type("Handler", (BaseHTTPRequestHandler,), methods)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler_class) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def send_body(handler, body):
    handler.send_response(200)
    handler.end_headers()
    handler.wfile.write(body)


def test_threads_share_a_client(client):
    with ThreadPoolExecutor(8) as pool:
        totals = pool.map(lambda _: client.call("counter/bed 1?#%é", "add", 1), range(100))
    assert sorted(totals) == list(range(1, 101))


def test_forked_process_uses_its_own_message_ids(client):
    arguments = ("counter/forked", "add", 1)
    client.call(*arguments)
    child = multiprocessing.get_context("fork").Process(target=client.call, args=arguments)
    child.start()
    child.join()
    assert (child.exitcode, client.call(*arguments)) == (0, 3)


def test_errors_have_types(client, cluster):
    with pytest.raises(cellswarm.HandlerError, match="tank is empty"):
        client.call("counter/errors", "fail")
    with pytest.raises(cellswarm.NotFoundError):
        client.call("missing/errors", "add", 1)
    with pytest.raises(cellswarm.AuthorizationError):
        Client(cluster["nodes"][0]["url"], "wrong").get_json("/v1/members")
    client.send_message(Message("counter/errors", "add", b"1", MessageId("sensor", 7)))
    with pytest.raises(cellswarm.SequenceError) as raised:
        client.send_message(Message("counter/errors", "add", b"2", MessageId("sensor", 7)))
    assert raised.value.details["highest_sequence"] == 7


def test_unsafe_arguments_are_refused(client):
    with pytest.raises(ValueError, match="clear text"):
        Client("http://board.invalid:7480", "token")
    with pytest.raises(ValueError, match="TYPE/NAME"):
        client.call("counter/..", "add", 1)
    for sender in ["a\r\n b", "a "]:
        with pytest.raises(ValueError, match="header value"):
            client.send_message(Message("counter/a", "add", b"1", MessageId(sender, 1)))


def test_connection_is_reused_until_the_node_closes_it():
    client_ports, is_closed = [], threading.Event()

    def refuse_call(handler):
        handler.rfile.read(int(handler.headers["Content-Length"]))
        client_ports.append(handler.client_address[1])
        body = b'{"error": "unknown_type", "message": ""}'
        handler.wfile.write(b"HTTP/1.1 404\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
        handler.close_connection = len(client_ports) == 2
        if handler.close_connection:
            handler.connection.shutdown(socket.SHUT_WR)
            is_closed.set()

    with serve_mock(refuse_call) as url, Client(url, "token") as client:
        for sequence in range(3):
            assert sequence < 2 or is_closed.wait(30)
            # An attempt on the closed connection would make this an `OutcomeUnknownError`.
            with pytest.raises(cellswarm.NotFoundError):
                client.send_message(Message("a/b", "add", b"1", MessageId("sensor", sequence)))
    assert client_ports[0] == client_ports[1] != client_ports[2]


def test_message_with_lost_replies_takes_effect_once(client, cluster):
    def drop_replies_to_calls(handler):
        body = handler.rfile.read(int(handler.headers.get("Content-Length", 0)))
        url = cluster["nodes"][0]["url"] + handler.path
        request = Request(url, body, dict(handler.headers), method=handler.command)
        with urlopen(request) as response:
            if handler.command == "GET":
                send_body(handler, response.read())

    with (
        serve_mock(drop_replies_to_calls) as url,
        pytest.raises(cellswarm.OutcomeUnknownError) as raised,
    ):
        Client(url, cluster["token"], timeout=3).call("counter/lost", "add", 5)
    reply = client.send_message(raised.value.message)
    assert (reply.parse_json(), reply.is_duplicate) == (5, True)


def test_calls_and_events_continue_while_the_host_is_paused(client, cluster):
    host_name = client.call_with_bytes("counter/paused", "add", b"1").host
    nodes = sorted(cluster["nodes"], key=lambda node: node["name"] != host_name)
    host_client = Client([node["url"] for node in nodes], cluster["token"])
    with host_client, host_client.subscribe_to_events("counter/paused") as subscription:
        os.kill(nodes[0]["pid"], signal.SIGSTOP)
        try:
            assert [host_client.call("counter/paused", "add", 1) for _ in range(2)] == [2, 3]
            assert [event.parse_json() for event in islice(subscription, 2)] == [2, 3]
        finally:
            os.kill(nodes[0]["pid"], signal.SIGCONT)


def test_pattern_subscription_repeats_nothing_after_a_reconnection(client):
    with client.subscribe_to_pattern("counter/bed &*", event="total") as subscription:
        client.call("counter/bed &1", "add", 1)
        first = next(subscription)
        subscription._response.close_stream()
        client.call("counter/bed &1", "publish", {"count": 1, "text": "another name"})
        client.call("counter/unmatched", "add", 9)
        client.call("counter/bed &1", "add", 1)
        client.call("counter/bed &2", "add", 5)
        events = [first, *islice(subscription, 2)]
    assert sorted((event.cell, event.parse_json()) for event in events) == [
        ("counter/bed &1", 1),
        ("counter/bed &1", 2),
        ("counter/bed &2", 5),
    ]
    assert abs(first.time.timestamp() - time.time()) < 60


@pytest.mark.parametrize("fallback", ["OFF", "", "two\nlines"])
def test_events_have_their_fallback_and_lifetime(client, fallback):
    cell = f"counter/relay-{len(fallback)}"
    with (
        client.subscribe_to_events(cell) as subscription,
        client.subscribe_to_pattern(f"{cell}*") as pattern_subscription,
    ):
        client.call(cell, "switchOn", {"expiresInMs": 60_000, "fallback": fallback})
        for event in map(next, [subscription, pattern_subscription]):
            assert (event.fallback, event.is_fallback) == (fallback.encode(), False)
            assert 30 < event.expires_in <= 60
        client.call(cell, "switchOn", {"expiresInMs": 0, "fallback": fallback})
        for event in map(next, [subscription, pattern_subscription]):
            assert (event.payload, event.is_fallback) == (fallback.encode(), True)
            assert (event.expires_in, event.fallback) == (None, None)


def test_subscription_reports_a_gap(client):
    for _ in range(2):
        client.call("counter/gap", "publish", {"count": 200, "text": "a\u2028b"})
    with client.subscribe_to_events("counter/gap", after="0-0-0") as subscription:
        assert next(subscription) == Gap()
        assert next(subscription).parse_json() == "a\u2028b"


def test_subscription_drops_stale_events_and_reports_unavailability():
    tokens = ["0-9-0", "0-9-0", "0-8-5", "0-10-0", "1-1-0", "0-11-0"]
    bodies = ["".join(f"id: {token}\nevent: raw;base64\ndata: /w==\n\n" for token in tokens)]
    with serve_mock(lambda handler: bodies and send_body(handler, bodies.pop().encode())) as url:
        subscription = Client(url, "token", timeout=1).subscribe_to_events("a/b", after="0-1-0")
        events = list(islice(subscription, 3))
        with pytest.raises(cellswarm.UnavailableError):
            next(subscription)
    assert events == [
        cellswarm.Event(token, "raw", b"\xff") for token in ["0-9-0", "0-10-0", "1-1-0"]
    ]


@pytest.mark.parametrize("is_pattern", [False, True])
def test_time_in_buffers_counts_toward_the_expiry(client, is_pattern):
    cell = f"counter/busy-{is_pattern}"
    subscribe = client.subscribe_to_pattern if is_pattern else client.subscribe_to_events
    with subscribe(cell) as subscription:
        client.call(cell, "switchOn", {"expiresInMs": 1000})
        client.call(cell, "switchOn", {"expiresInMs": 1000, "fallback": "OFF"})
        client.call(cell, "switchOn", {"expiresInMs": 60_000, "fallback": "OFF"})
        time.sleep(2)
        gap, fallback, event = islice(subscription, 3)
    assert gap == cellswarm.Gap(cell if is_pattern else None)
    assert (fallback.payload, fallback.is_fallback, fallback.expires_in) == (b"OFF", True, None)
    assert fallback.token.endswith("-1")
    assert (event.payload, event.is_fallback) == (b"ON", False)
    assert 30 < event.expires_in < 58.5


@pytest.mark.parametrize("code", ["overloaded", "unauthorized", "unknown_type", "sequence_expired"])
def test_outcome_stays_unknown_until_the_cell_settles_it(code):
    def refuse_call(handler):
        handler.rfile.read(int(handler.headers["Content-Length"]))
        handler.send_response(400)
        handler.end_headers()
        handler.wfile.write(b'{"error": "%s", "message": ""}' % code.encode())

    message = Message("a/b", "add", b"1", MessageId("sensor", 1))
    with serve_mock(lambda handler: None) as url:
        unreachable_client = Client(url, "token", timeout=0.2)
    # Another process may have sent this ID, so even a refused connection proves nothing.
    with pytest.raises(cellswarm.OutcomeUnknownError) as raised:
        unreachable_client.send_message(message)
    message = raised.value.message
    with serve_mock(refuse_call) as url, pytest.raises(cellswarm.OutcomeUnknownError) as raised:
        Client(url, "token", timeout=0.5).send_message(message)
    assert raised.value.code in (code, "unavailable")


def test_unanswered_deployment_has_an_unknown_outcome():
    with serve_mock(lambda handler: None) as url, Client(url, "token", timeout=1) as client:
        with pytest.raises(cellswarm.OutcomeUnknownError) as raised:
            client.deploy_type("a", b"export default {};")
        assert raised.value.message is None
        with pytest.raises(cellswarm.UnavailableError) as raised:
            client.get_json("/v1/members")
        assert raised.type is cellswarm.UnavailableError


def test_first_attempt_of_a_new_message_is_no_duplicate():
    def send_stored_reply(handler):
        handler.rfile.read(int(handler.headers.get("Content-Length", 0)))
        headers = b"Cell-Duplicate: true\r\nCell-Version: 1\r\nCell-Host: a"
        handler.wfile.write(b'HTTP/1.0 200\r\n%s\r\n\r\n{"version": 0}' % headers)

    with serve_mock(send_stored_reply) as url, Client(url, "token") as client:
        assert not client.call_with_bytes("a/b", "add", b"1").is_duplicate
        assert client.send_message(Message("a/b", "add", b"1", MessageId("a", 1))).is_duplicate


def test_each_silent_url_costs_one_second(cluster):
    with ExitStack() as stack:
        servers = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(4)]
        urls = [f"http://127.0.0.1:{server.getsockname()[1]}" for server in servers]
        urls += [node["url"] for node in cluster["nodes"]]
        with Client(urls, cluster["token"], timeout=7) as client:
            assert client.call("counter/silent", "add", 1) == 1
        with Client(urls, cluster["token"], timeout=7) as client:
            client.subscribe_to_events("counter/silent").close()


def test_forked_process_with_the_id_of_an_ancestor_uses_its_own_message_ids(client, monkeypatch):
    arguments = ("counter/reused-pid", "add", 1)
    client.call(*arguments)
    pid = os.getpid()

    def call_with_reused_pid():
        monkeypatch.setattr(os, "getpid", lambda: pid)
        client.call(*arguments)

    child = multiprocessing.get_context("fork").Process(target=call_with_reused_pid)
    child.start()
    child.join()
    assert (child.exitcode, client.call(*arguments)) == (0, 3)


def test_errors_survive_pickling():
    cause = cellswarm.HandlerError("handler_error", "tank is empty", {"version": 3})
    message = Message("a/b", "add", b"1", MessageId("sensor", 1))
    for error in [cause, cellswarm.OutcomeUnknownError(cause, message)]:
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))
    assert copy.message.has_unknown_outcome


def test_reply_that_is_not_json_raises_a_client_error():
    with pytest.raises(cellswarm.InvalidReplyError, match="succeeded"):
        cellswarm.Reply(b"ON", 1, "node-1", False).parse_json()


def test_another_thread_closes_a_subscription(client):
    with ThreadPoolExecutor(1) as pool, client.subscribe_to_events("counter/closed") as events:
        client.call("counter/closed", "add", 1)
        has_event = threading.Event()
        result = pool.submit(lambda: [has_event.set() for _ in events])
        assert has_event.wait(30)
        events.close()
        assert len(result.result(30)) == 1


def test_queries_cells_and_streams_their_current_values(client):
    for amount in range(1, 5):
        client.call(f"counter/queried &{amount}", "add", amount)
    result = client.query_cells("counter/queried &*", "total", where="> 2")
    assert [(row.cell[-1], row.value) for row in result.cells] == [("3", 3), ("4", 4)]
    assert result.is_complete and result.unavailable_count == 0

    with client.subscribe_to_pattern("counter/queried &*", current=True) as subscription:
        assert sorted(event.parse_json() for event in islice(subscription, 4)) == [1, 2, 3, 4]
    with client.subscribe_to_events("counter/queried &1", current=True) as subscription:
        client.call("counter/queried &1", "add", 5)
        assert (next(subscription).parse_json(), subscription.cursor) == (1, None)
        event = next(subscription)
        assert (event.parse_json(), subscription.cursor) == (6, event.token)


def test_reads_the_history_of_a_series(client):
    for amount in [1, 2, 6]:
        client.call("counter/sampled &", "add", amount)
    assert client.list_series("counter/sampled &") == ["amount"]
    history = client.read_history("counter/sampled &", "amount", since="1h", interval="36500d")
    [sample] = history.samples
    assert (sample.minimum, sample.mean, sample.maximum, sample.count) == (1, 3, 6, 3)
    assert client.read_history("counter/sampled &", "amount", until="1h").samples == []


def test_waits_for_a_deferred_reply(client):
    assert client.call("counter/deferring", "replyLater", {"delayMs": 300}) == "answered"
    with pytest.raises(cellswarm.ReplyExpiredError):
        client.call("counter/deferring", "replyLater", {"delayMs": 60_000, "expiresInMs": 100})


def test_resets_a_sender_and_lists_clients_and_audit_entries(client):
    for amount in [1, 2]:
        client.send_message(Message("counter/reset", "add", b"%d" % amount, MessageId("a/b", 7)))
        assert client.reset_sender("counter/reset", "a/b")["highest_sequence"] == 7
    assert client.call("counter/reset", "add", 0) == 3
    assert client.list_clients(offline=True) == {"clients": [], "is_complete": True}
    with pytest.raises(cellswarm.NotFoundError):
        client.delete_client("absent &?")
    entries = client.list_audit_entries(since="1h", search="client")["entries"]
    assert [entry["target"] for entry in entries] == ["absent &?", *["counter/reset"] * 2]
