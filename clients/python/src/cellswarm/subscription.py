"""Fenced subscriptions: each cell's delivered tokens strictly increase, across reconnections."""

import base64
import json
import math
import time
from abc import ABC, abstractmethod
from collections.abc import Generator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field, replace
from datetime import datetime
from http.client import HTTPException
from typing import Any, Generic, TypeVar

from ._dispatcher import Dispatcher, Request, Response
from .errors import OverloadedError, UnavailableError, create_error

_BASE64_SUFFIX = ";base64"
_RECONNECT_DELAY = 0.05
# The relative difference in rate between a node's clock and the client's that needs no probe.
_MAX_CLOCK_DRIFT = 0.0005
# A longer delay is checked with a probe of the node's time, since a slewed clock also causes one.
_MAX_UNPROBED_DELAY = 0.05
_PROBE_INTERVAL = 0.5
_PROBE_TIMEOUT = 0.4

_Notification = TypeVar("_Notification")
_Stream = TypeVar("_Stream", bound="_EventStream[Any]")


@dataclass(frozen=True)
class Event:
    token: str
    name: str
    payload: bytes
    time: datetime | None = field(default=None, compare=False)
    """The calendar time of the run that emitted the event, in UTC."""
    cell: str | None = None
    """Set in a subscription to a pattern."""
    expires_in: float | None = field(default=None, compare=False)
    """The remaining lifetime in seconds, when the subscription returned the event."""
    fallback: bytes | None = None
    """The payload to apply after `expires_in`, unless a newer event of this name has arrived."""
    is_fallback: bool = False
    """True if this is the fallback of an event that expired, or whose cell was deleted."""
    cause_id: str | None = None
    """Identifies the first message of the chain that has led to the event, if that is tracked."""

    def parse_json(self) -> Any:
        return json.loads(self.payload)


@dataclass(frozen=True)
class Gap:
    """Events after the last delivered one have expired, or are no longer stored."""

    cell: str | None = None
    """Set in a subscription to a pattern."""


@dataclass(frozen=True)
class UnavailableCell:
    """One cell of a pattern has no majority. Its events follow when it has one again."""

    cell: str


def _parse_token(token: str) -> list[int]:
    return [int(part) for part in token.split("-")]


def _create_event(token: str, name: str, data: str, fields: Mapping[str, Any]) -> Event:
    """`fields` are those of a server-sent message, or those of its JSON in a pattern's stream."""
    time_text, expires_in_ms = fields.get("time"), fields.get("expires_in_ms")
    fallback = fields["fallback"].encode() if "fallback" in fields else None
    if "fallback_base64" in fields:
        fallback = base64.b64decode(fields["fallback_base64"])
    return Event(
        token,
        name.removesuffix(_BASE64_SUFFIX),
        payload=base64.b64decode(data) if name.endswith(_BASE64_SUFFIX) else data.encode(),
        time=datetime.fromisoformat(time_text.replace("Z", "+00:00")) if time_text else None,
        cell=fields.get("cell"),
        expires_in=None if expires_in_ms is None else int(expires_in_ms) / 1000,
        fallback=fallback,
        is_fallback="is_fallback" in fields,
        cause_id=fields.get("cause_id"),
    )


def _apply_delay(event: Event, delay: float) -> Event | None:
    """Shortens the lifetime by `delay`. An expired event becomes its fallback, or `None`."""
    if event.expires_in is None:
        return event
    if event.expires_in > delay:
        return replace(event, expires_in=event.expires_in - delay)
    if event.fallback is None:
        return None
    # The cell has reserved the next token for the fallback.
    generation, version, index = _parse_token(event.token)
    token = f"{generation}-{version}-{index + 1}"
    return replace(
        event, token=token, payload=event.fallback, expires_in=None, fallback=None, is_fallback=True
    )


class _StreamClock:
    """Measures the time that messages spend in buffers, from the stream times in their comments."""

    def __init__(self, dispatcher: Dispatcher, response: Response) -> None:
        self._dispatcher = dispatcher
        self._node_url = response.node_url
        self._start_node_time_ms = response.get_node_time_ms()
        self._stream_time = 0.0
        # The local time at which the latest stream time would have arrived without a delay.
        self._send_time: float | None = None
        self._start_time = self._next_probe_time = response.request_time

    def record_stream_time(self, stream_time: float) -> None:
        previous_time = self._start_time if self._send_time is None else self._send_time
        interval = (stream_time - self._stream_time) * (1 + _MAX_CLOCK_DRIFT)
        self._send_time = min(previous_time + interval, time.monotonic())
        self._stream_time = stream_time
        if self.get_delay() > _MAX_UNPROBED_DELAY and time.monotonic() >= self._next_probe_time:
            self._send_time = max(self._send_time, self._probe_send_time())
            self._next_probe_time = time.monotonic() + _PROBE_INTERVAL

    def _probe_send_time(self) -> float:
        """Returns a lower bound of the local time at which the node sent the latest stream time."""
        if self._start_node_time_ms is None:
            return -math.inf
        request_time = time.monotonic()
        node_time_ms = self._dispatcher.fetch_node_time_ms(self._node_url, _PROBE_TIMEOUT)
        if node_time_ms is None:
            return -math.inf
        age = (node_time_ms - self._start_node_time_ms) / 1000 - self._stream_time
        return request_time - age if age >= 0 else -math.inf

    def get_delay(self) -> float:
        return 0 if self._send_time is None else time.monotonic() - self._send_time


def _read_messages(response: Response) -> Generator[dict[str, str], None, None]:
    """Yields the fields of each complete server-sent message, until the stream ends or fails."""
    fields: dict[str, str] = {}
    # A reader that another thread has closed raises one of the last two.
    with suppress(OSError, HTTPException, ValueError, AttributeError):
        for line in response.reader:
            if line == b"\n":
                yield fields
                fields = {}
            elif line.endswith(b"\n"):
                name, _, value = line[:-1].decode().partition(": ")
                fields[name] = f"{fields[name]}\n{value}" if name in fields else value
    response.close_stream()


class _EventStream(ABC, Generic[_Notification]):
    """An endless iterator over server-sent events, which reconnects through other nodes."""

    def __init__(
        self,
        dispatcher: Dispatcher,
        path: str,
        after: str | None,
        timeout: float,
        starts_with_values: bool = False,
    ) -> None:
        self.cursor = after
        """The position to store in order to resume in another process."""
        self._dispatcher = dispatcher
        self._path = path
        self._timeout = timeout
        self._is_closed = False
        self._open_stream()
        # A stream without a cursor starts with a message that holds only the current position.
        while self.cursor is None and not starts_with_values:
            self._receive_message()

    def __enter__(self: _Stream) -> _Stream:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __iter__(self: _Stream) -> _Stream:
        return self

    def __next__(self) -> _Notification:
        while not self._is_closed:
            if notification := self._receive_message():
                return notification
        self._response.close_stream()
        raise StopIteration

    def close(self) -> None:
        """Ends the iteration, also that of another thread."""
        self._is_closed = True
        self._response.close_stream()

    def _open_stream(self) -> None:
        headers = {} if self.cursor is None else {"Last-Event-ID": self.cursor}
        deadline = time.monotonic() + self._timeout
        request = Request("GET", self._path, deadline, headers, is_stream=True)
        self._response = self._dispatcher.send_request(request)
        self._messages = _read_messages(self._response)
        self._clock = _StreamClock(self._dispatcher, self._response)

    def _receive_message(self) -> _Notification | None:
        fields = next(self._messages, None)
        if self._is_closed:
            return None
        if fields is None:
            time.sleep(_RECONNECT_DELAY)
            self._dispatcher.avoid_node(self._response.node_url)
            self._open_stream()
            return None
        if fields.get("", "").isdecimal():
            self._clock.record_stream_time(int(fields[""]) / 1000)
        if fields.get("event") != "$error":
            return self._convert_message(fields)
        error = create_error(json.loads(fields["data"]))
        if not isinstance(error, OverloadedError | UnavailableError):
            raise error
        return None

    @abstractmethod
    def _convert_message(self, fields: dict[str, str]) -> _Notification | None:
        """Advances `cursor`, and returns the notification unless it is stale."""


class Subscription(_EventStream[Event | Gap]):
    """An endless iterator over the events of one cell, which reconnects through other nodes.

    It raises `UnavailableError` if heartbeats stop and no node serves the cell within the client's
    timeout. Iterating again then resumes without loss.
    """

    # Of the last event. The current values before the stream's start have a token but no ID.
    _last_token = "0"

    def _convert_message(self, fields: dict[str, str]) -> Event | Gap | None:
        name, token = fields.get("event"), fields.get("id", fields.get("token"))
        if name == "$gap":
            return Gap()
        if token is None or (self.cursor and _parse_token(token) <= _parse_token(self.cursor)):
            return None
        if name is None:
            self.cursor = token
            return None
        if _parse_token(token) <= _parse_token(self._last_token):
            return None
        event = _create_event(token, name, fields.get("data", ""), fields)
        delivered = _apply_delay(event, self._clock.get_delay())
        self._last_token = delivered.token if delivered else token
        if "id" in fields:
            self.cursor = self._last_token
        return delivered or Gap()


class PatternSubscription(_EventStream[Event | Gap | UnavailableCell]):
    """Like `Subscription`, for many cells. Resuming from `cursor` can repeat recent events."""

    def __init__(
        self, dispatcher: Dispatcher, path: str, after: str | None, timeout: float
    ) -> None:
        self._tokens_by_cell: dict[str, list[int]] = {}
        super().__init__(dispatcher, path, after, timeout)

    def _convert_message(self, fields: dict[str, str]) -> Event | Gap | UnavailableCell | None:
        self.cursor = fields.get("id", self.cursor)
        if (name := fields.get("event")) is None:
            return None
        data = json.loads(fields["data"])
        cell = data["cell"]
        if name == "$unavailable":
            return UnavailableCell(cell)
        token = _parse_token(data["token"])
        if token <= self._tokens_by_cell.get(cell, []):
            return None
        if name == "$gap":
            return Gap(cell)
        self._tokens_by_cell[cell] = token
        event = _create_event(data["token"], name, data["payload"], data)
        if delivered := _apply_delay(event, self._clock.get_delay()):
            self._tokens_by_cell[cell] = _parse_token(delivered.token)
        return delivered or Gap(cell)
