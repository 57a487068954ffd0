"""Fenced subscriptions: the tokens of delivered events strictly increase, across reconnections."""

import base64
import json
import time
from collections.abc import Generator
from contextlib import suppress
from dataclasses import dataclass
from http.client import HTTPException
from typing import Any

from ._dispatcher import Dispatcher, Request, Response
from .errors import OverloadedError, UnavailableError, create_error

_BASE64_SUFFIX = ";base64"
_RECONNECT_DELAY = 0.05


@dataclass(frozen=True)
class Event:
    token: str
    name: str
    payload: bytes

    def parse_json(self) -> Any:
        return json.loads(self.payload)


@dataclass(frozen=True)
class Gap:
    """Events after the last delivered one are no longer stored. Read the cell's current state."""


def _parse_token(token: str) -> list[int]:
    return [int(part) for part in token.split("-")]


def _read_messages(response: Response) -> Generator[dict[str, str], None, None]:
    """Yields the fields of each complete server-sent message, until the stream ends or fails."""
    fields: dict[str, str] = {}
    with suppress(OSError, HTTPException):
        for line in response.reader:
            if line == b"\n":
                yield fields
                fields = {}
            elif line.endswith(b"\n"):
                name, _, value = line[:-1].decode().partition(": ")
                fields[name] = f"{fields[name]}\n{value}" if name in fields else value
    response.close_stream()


class Subscription:
    """An endless iterator of `Event` and `Gap`, which reconnects through other nodes.

    It raises `UnavailableError` if heartbeats stop and no node serves the cell within the client's
    timeout. Iterating again then resumes without loss.
    """

    def __init__(
        self, dispatcher: Dispatcher, path: str, after: str | None, timeout: float
    ) -> None:
        self.cursor = after
        """The token to store in order to resume in another process."""
        self._dispatcher = dispatcher
        self._path = path
        self._timeout = timeout
        self._open_stream()
        # A stream without a cursor starts with a message that holds only the current token.
        while self.cursor is None:
            self._receive_message()

    def __enter__(self) -> "Subscription":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __iter__(self) -> "Subscription":
        return self

    def __next__(self) -> Event | Gap:
        while True:
            if notification := self._receive_message():
                return notification

    def close(self) -> None:
        self._messages.close()
        self._response.close_stream()

    def _open_stream(self) -> None:
        headers = {} if self.cursor is None else {"Last-Event-ID": self.cursor}
        deadline = time.monotonic() + self._timeout
        request = Request("GET", self._path, deadline, headers, is_stream=True)
        self._response = self._dispatcher.send_request(request)
        self._messages = _read_messages(self._response)

    def _receive_message(self) -> Event | Gap | None:
        fields = next(self._messages, None)
        if fields is None:
            time.sleep(_RECONNECT_DELAY)
            self._dispatcher.avoid_node(self._response.node_url)
            self._open_stream()
            return None
        name, token, data = fields.get("event"), fields.get("id"), fields.get("data", "")
        if name == "$error":
            error = create_error(json.loads(data))
            if not isinstance(error, OverloadedError | UnavailableError):
                raise error
        if name == "$gap":
            return Gap()
        if token is None or (self.cursor and _parse_token(token) <= _parse_token(self.cursor)):
            return None
        self.cursor = token
        if name is None:
            return None
        if name.endswith(_BASE64_SUFFIX):
            return Event(token, name.removesuffix(_BASE64_SUFFIX), base64.b64decode(data))
        return Event(token, name, data.encode())
