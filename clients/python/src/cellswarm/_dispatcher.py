"""Sends a request through one node after another, until it is answered or its deadline passes."""

import json
import random
import re
import socket
import ssl
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException, HTTPResponse
from string import punctuation
from urllib.parse import quote

from ._connections import ConnectionPool
from .errors import CellswarmError, OverloadedError, UnavailableError, create_error

_FIRST_ATTEMPT_TIMEOUT = 0.9
_MAX_ATTEMPT_TIMEOUT = 30.0
# A node gets this long after its own deadline to deliver its error.
_RESPONSE_MARGIN = 0.1
# The upload of a longer body can itself outlast the first timeout.
_MAX_SHORT_BODY_BYTES = 64 << 10
_FIRST_RETRY_DELAY = 0.02
_MAX_RETRY_DELAY = 0.5
# The server sends a heartbeat every 2 s.
_HEARTBEAT_TIMEOUT = 3.0
# A node would strip the outer whitespace, and so confuse two senders.
_INVALID_HEADER_VALUE = re.compile(r"^[ \t]|[ \t]$|[\x00-\x08\x0a-\x1f\x7f]")


@dataclass
class Request:
    method: str
    path: str
    deadline: float
    """In seconds of `time.monotonic`."""
    headers: Mapping[str, str] = field(default_factory=dict)
    body: bytes | None = None
    is_stream: bool = False
    has_unknown_outcome: bool = False
    """Set by the dispatcher once an attempt may have taken effect."""
    has_stored_outcome: bool = False
    """Set by the dispatcher if the last response was the cell's record of the message ID."""


@dataclass
class Response:
    node_url: str
    connection: HTTPConnection
    transport: socket.socket
    reader: HTTPResponse
    body: bytes
    """Empty for a stream, whose caller uses `reader` and then `close_stream`."""
    request_time: float
    """In seconds of `time.monotonic`."""

    def get_node_time_ms(self) -> int | None:
        text = self.reader.headers.get("Cell-Node-Time-Ms", "")
        return int(text) if text.isdecimal() else None

    def close_stream(self) -> None:
        """Another thread may call it, which ends a read in progress."""
        with suppress(OSError):
            self.transport.shutdown(socket.SHUT_RDWR)
        self.reader.close()
        self.connection.close()


def format_cell_path(cell: str, *suffixes: str) -> str:
    type_name, _, name = cell.partition("/")
    segments = [type_name, name, *suffixes]
    if any(segment in ("", ".", "..") for segment in segments):
        raise ValueError(
            f"cell {cell!r} must have the form TYPE/NAME, "
            "and no type, name or method may be empty, '.' or '..'"
        )
    return "/v1/cells/" + "/".join(quote(segment, safe="") for segment in segments)


class Dispatcher:
    def __init__(
        self, urls: Sequence[str], token: str, ca_file: str | None, allow_plain_http: bool
    ) -> None:
        if not urls:
            raise ValueError("urls must name at least one node")
        tls_context = ssl.create_default_context(cafile=ca_file)
        self._pools = [ConnectionPool(url.strip(), tls_context, allow_plain_http) for url in urls]
        self._url_index = 0
        self._token = token.strip()

    def close(self) -> None:
        for pool in self._pools:
            pool.close()

    def avoid_node(self, url: str) -> None:
        """Makes the next request start at another node than that of `url`."""
        if self._pools[self._url_index].url == url:
            self._url_index = (self._url_index + 1) % len(self._pools)

    def fetch_node_time_ms(self, url: str, timeout: float) -> int | None:
        """Makes one attempt at the node of `url`, and returns `None` if it fails."""
        pool = next(pool for pool in self._pools if pool.url == url)
        request = Request("GET", "/healthz", time.monotonic() + timeout)
        try:
            return self._send_attempt(pool, request, timeout).get_node_time_ms()
        except CellswarmError:
            return None

    def send_request(self, request: Request) -> Response:
        """Returns a successful response, or raises the last error."""
        url_index, max_delay, start_time = self._url_index, _FIRST_RETRY_DELAY, time.monotonic()
        untried_count = len(self._pools)
        has_short_body = len(request.body or b"") <= _MAX_SHORT_BODY_BYTES
        while True:
            # The timeout grows with the elapsed time, so a slow request also completes.
            now = time.monotonic()
            timeout = min(max(_FIRST_ATTEMPT_TIMEOUT, now - start_time), _MAX_ATTEMPT_TIMEOUT)
            timeout = max(min(timeout, request.deadline - now), 0.001)
            try:
                return self._send_attempt(self._pools[url_index], request, timeout)
            except (OverloadedError, UnavailableError) as error:
                self._url_index = url_index = (url_index + 1) % len(self._pools)
                untried_count -= 1
                # A node without an answer says nothing about how long the next one needs.
                is_unanswered = not error.details and time.monotonic() < request.deadline
                if is_unanswered and untried_count > 0 and has_short_body:
                    start_time = time.monotonic()
                    continue
                delay = error.details.get("retry_after_ms", 0) / 1000 + random.uniform(0, max_delay)
                if time.monotonic() + delay >= request.deadline:
                    raise
            time.sleep(delay)
            max_delay = min(2 * max_delay, _MAX_RETRY_DELAY)

    def _send_attempt(self, pool: ConnectionPool, request: Request, timeout: float) -> Response:
        headers = self._encode_headers(request, timeout)
        try:
            connection = pool.acquire_connection(timeout)
        except OSError as cause:
            message = f"cannot connect to {pool.url}: {cause}"
            raise UnavailableError("unavailable", message) from cause
        error: CellswarmError
        request_time = time.monotonic()
        try:
            transport = connection.sock
            transport.settimeout(timeout + _RESPONSE_MARGIN)
            connection.request(
                request.method, quote(request.path, safe=punctuation), request.body, headers
            )
            reader = connection.getresponse()
            is_success = 200 <= reader.status < 300
            body = b""
            if is_success and request.is_stream:
                transport.settimeout(_HEARTBEAT_TIMEOUT)
            else:
                body = reader.read()
                pool.release_connection(connection)
        except (OSError, HTTPException) as cause:
            connection.close()
            error = _describe_invalid_answer(pool, cause)
        else:
            request.has_stored_outcome = reader.headers.get("Cell-Duplicate") == "true"
            if is_success:
                return Response(pool.url, connection, transport, reader, body, request_time)
            error = _parse_error(pool, body)
        request.has_unknown_outcome |= isinstance(error, UnavailableError)
        raise error

    def _encode_headers(self, request: Request, timeout: float) -> dict[str, bytes]:
        headers = {
            **request.headers,
            "Authorization": f"Bearer {self._token}",
            "Cell-Timeout-Ms": str(round(timeout * 1000)),
        }
        if any(map(_INVALID_HEADER_VALUE.search, headers.values())):
            raise ValueError("the token or sender is not a valid HTTP header value")
        return {name: value.encode() for name, value in headers.items()}


def _parse_error(pool: ConnectionPool, body: bytes) -> CellswarmError:
    try:
        return create_error(json.loads(body))
    except (ValueError, KeyError, TypeError) as cause:
        return _describe_invalid_answer(pool, cause)


def _describe_invalid_answer(pool: ConnectionPool, cause: Exception) -> CellswarmError:
    return UnavailableError("unavailable", f"no valid answer from {pool.url}: {cause!r}")
