"""Calls cells. Each message keeps one ID through all its attempts, so it takes effect once."""

import json
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass, fields
from typing import Any
from urllib.parse import quote, urlencode

from ._dispatcher import Dispatcher, Request, format_cell_path
from ._idle_list import IdleList
from .errors import (
    CellswarmError,
    InvalidReplyError,
    OutcomeUnknownError,
    OverloadedError,
    SequenceError,
    UnavailableError,
)
from .history import History, HistorySample
from .message import Message, MessageId
from .query import QueriedCell, QueryResult
from .subscription import PatternSubscription, Subscription

_MAX_CACHED_VERSIONS = 100_000
_QUERY_PAGE_LENGTH = 10_000
# These errors come from the cell's record of the message ID, so they hold for every attempt.
_CONCLUSIVE_CODES = frozenset(
    [
        "already_applied",
        "reply_expired",
        "sequence_reused",
        "handler_error",
        "handler_trapped",
        "state_too_large",
        "outbox_full",
    ]
)


def _encode_query(pattern: str, **parameters: str | int | None) -> str:
    parameters["type"], _, parameters["name"] = pattern.partition("/")
    return urlencode({name: value for name, value in parameters.items() if value is not None})


@dataclass(frozen=True)
class Reply:
    body: bytes
    version: int
    host: str
    is_duplicate: bool

    def parse_json(self) -> Any:
        """Returns `None` for an empty body."""
        try:
            return json.loads(self.body) if self.body else None
        except ValueError as cause:
            text = f"the message succeeded, but its reply is not JSON: {cause}"
            raise InvalidReplyError("invalid_reply", text) from cause


class Client:
    """A connection to a swarm through any of `urls`. Threads may share one client.

    `timeout` is the limit in seconds of one request with its retries. `ca_file` is the swarm's CA
    certificate, for https URLs.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        timeout: float = 5.0,
        ca_file: str | None = None,
        allow_plain_http: bool = False,
    ) -> None:
        url_list = urls.split(",") if isinstance(urls, str) else urls
        self._dispatcher = Dispatcher(url_list, token, ca_file, allow_plain_http)
        self._timeout = timeout
        # A sender has one message in flight, so a cell keeps one reply for it.
        self._idle_senders: IdleList[tuple[str, int]] = IdleList()
        # It has no lock, which a forked process could inherit while it is held.
        self._versions: dict[str, int] = {}

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._dispatcher.close()

    def call(self, cell: str, method: str, payload: Any = None) -> Any:
        """Sends `payload` as JSON (`None` as no payload) and returns the parsed reply."""
        body = b"" if payload is None else json.dumps(payload, allow_nan=False).encode()
        return self.call_with_bytes(cell, method, body).parse_json()

    def call_with_bytes(self, cell: str, method: str, payload: bytes) -> Reply:
        deadline = self._create_deadline()
        since = self._versions.get(cell)
        if since is None:
            request = Request("GET", format_cell_path(cell, "version"), deadline)
            since = json.loads(self._dispatcher.send_request(request).body)["version"]
        try:
            return self._send_new_message(cell, method, payload, since, deadline)
        except SequenceError as error:
            # `since` was too old, and the message is known not to have taken effect.
            if error.code != "sequence_expired":
                raise
            return self._send_new_message(cell, method, payload, error.details["version"], deadline)

    def send_message(self, message: Message) -> Reply:
        """Sends a message with the caller's own ID, or resends one whose outcome is unknown."""
        return self._deliver_message(message, self._create_deadline(), is_new=False)

    def subscribe_to_events(
        self, cell: str, after: str | None = None, *, current: bool = False
    ) -> Subscription:
        """Follows the events after the token `after`, or from now if it is `None`.

        With `current`, it starts with the current values, and repeats them after a gap.
        """
        path = format_cell_path(cell, "events") + ("?current=true" if current else "")
        return Subscription(self._dispatcher, path, after, self._timeout, current)

    def subscribe_to_pattern(
        self,
        pattern: str,
        event: str | None = None,
        after: str | None = None,
        *,
        current: bool = False,
    ) -> PatternSubscription:
        """Follows all cells that match `pattern`, such as `doser/*`, from now or after a cursor.

        With `current`, each cell's events follow its current values.
        """
        query = _encode_query(pattern, event=event, current="true" if current else None)
        return PatternSubscription(self._dispatcher, "/v1/events?" + query, after, self._timeout)

    def query_cells(
        self, pattern: str, key: str, *, field: str | None = None, where: str | None = None
    ) -> QueryResult:
        """Reads the state `key` of all cells that match `pattern`, such as `bed/*`.

        `field` is a JSON Pointer, such as `/ph`, and `where` a condition, such as `> 6.5`. The
        client's timeout applies to each page.
        """
        result, after = QueryResult(), None
        while True:
            query = _encode_query(
                pattern, key=key, field=field, where=where, after=after, limit=_QUERY_PAGE_LENGTH
            )
            page = self.get_json("/v1/state?" + query)
            result.cells += [
                QueriedCell(row["cell"], row["value"], row["version"], "is_omitted" in row)
                for row in page["cells"]
            ]
            result.unavailable_count += page["unavailable_count"]
            result.is_complete &= page["is_complete"]
            if (after := page["next"]) is None:
                result.cells.sort(key=lambda row: row.cell)
                return result

    def list_series(self, cell: str) -> list[str]:
        """Returns the names of the series that `cell` has recorded."""
        return list(self.get_json(format_cell_path(cell, "history"))["series"])

    def read_history(
        self,
        cell: str,
        series: str,
        *,
        since: str | None = None,
        until: str | None = None,
        interval: str | None = None,
    ) -> History:
        """`since` and `until` are durations before the present, such as `1h`, or RFC 3339 times.

        `interval` is a duration such as `15m`. Its default is the finest that is stored.
        """
        options = {"since": since, "until": until, "interval": interval}
        query = urlencode({name: value for name, value in options.items() if value is not None})
        body = self.get_json(f"{format_cell_path(cell, 'history', series)}?{query}")
        names = [field.name for field in fields(HistorySample)]
        samples = [HistorySample(*(sample[name] for name in names)) for sample in body["samples"]]
        return History(body["interval_ms"], samples)

    def deploy_type(self, type_name: str, module: bytes) -> Any:
        """Deploys a WebAssembly module or JavaScript or TypeScript source."""
        return self._request_json("PUT", "/v1/types/" + quote(type_name, safe=""), module)

    def inspect_cell(self, cell: str) -> Any:
        return self.get_json(format_cell_path(cell))

    def list_clients(self, *, offline: bool = False, search: str | None = None) -> Any:
        """Returns `clients`, the MQTT clients of all pages of `/v1/clients`, and `is_complete`."""
        return self._read_pages(
            "/v1/clients", "clients", offline=str(offline).lower(), search=search
        )

    def delete_client(self, client_id: str, *, force: bool = False) -> Any:
        """Deletes an MQTT client and its session. A connected one needs `force`."""
        path = f"/v1/clients/{quote(client_id, safe='')}?force={str(force).lower()}"
        return self._request_json("DELETE", path, None)

    def reset_sender(self, cell: str, sender: str) -> Any:
        """Makes `cell` discard the sequences of `sender`, once."""
        since = self.get_json(format_cell_path(cell, "version"))["version"]
        headers = {"Cell-Sender": uuid.uuid4().hex, "Cell-Sequence": "0", "Cell-Since": str(since)}
        return self._request_json(
            "DELETE", format_cell_path(cell, "senders", sender), None, headers
        )

    def list_audit_entries(
        self,
        *,
        since: str | None = None,
        caller: str | None = None,
        search: str | None = None,
        cause: str | None = None,
    ) -> Any:
        """Returns `entries`, those of all pages of `/v1/audit`, and `is_complete`."""
        filters = {"since": since, "caller": caller, "search": search, "cause": cause}
        return self._read_pages("/v1/audit", "entries", limit="1000", **filters)

    def _read_pages(self, path: str, field: str, **parameters: str | None) -> Any:
        rows, is_complete = [], True
        while True:
            query = {name: value for name, value in parameters.items() if value is not None}
            page = self.get_json(f"{path}?{urlencode(query)}")
            rows += page[field]
            is_complete &= page["is_complete"]
            parameters["after"] = page["next"]
            if page["next"] is None:
                return {field: rows, "is_complete": is_complete}

    def get_json(self, path: str) -> Any:
        """Reads any route of the HTTP API, such as `/v1/members`."""
        return self._request_json("GET", path, None)

    def _request_json(
        self, method: str, path: str, body: bytes | None, headers: dict[str, str] | None = None
    ) -> Any:
        request = Request(method, path, self._create_deadline(), headers or {}, body)
        try:
            return json.loads(self._dispatcher.send_request(request).body)
        except CellswarmError as error:
            if method != "GET" and request.has_unknown_outcome:
                raise OutcomeUnknownError(error, None) from error
            raise

    def _create_deadline(self) -> float:
        return time.monotonic() + self._timeout

    def _send_new_message(
        self, cell: str, method: str, payload: bytes, since: int, deadline: float
    ) -> Reply:
        sender, sequence = self._idle_senders.take_item() or (uuid.uuid4().hex, 0)
        message = Message(cell, method, payload, MessageId(sender, sequence, since, retry_window=0))
        try:
            reply = self._deliver_message(message, deadline, is_new=True)
        except CellswarmError as error:
            # After an unknown outcome the sender stays unused, so that a resend is possible.
            if not isinstance(error, OutcomeUnknownError):
                self._idle_senders.put_item((sender, sequence + 1))
            raise
        self._idle_senders.put_item((sender, sequence + 1))
        return reply

    def _deliver_message(self, message: Message, deadline: float, is_new: bool) -> Reply:
        """`is_new` means that no process has sent the ID of `message` before."""
        path = format_cell_path(message.cell, message.method)
        request = Request("POST", path, deadline, message.id.to_headers(), message.payload)
        request.has_unknown_outcome = message.has_unknown_outcome
        try:
            response = self._dispatcher.send_request(request)
        except CellswarmError as error:
            if "version" in error.details:
                self._cache_version(message.cell, error.details["version"])
            is_conclusive = error.code in _CONCLUSIVE_CODES or request.has_stored_outcome
            is_transient = isinstance(error, OverloadedError | UnavailableError)
            if (request.has_unknown_outcome or (is_transient and not is_new)) and not is_conclusive:
                raise OutcomeUnknownError(error, message) from error
            raise
        headers = response.reader.headers
        version = int(headers["Cell-Version"])
        self._cache_version(message.cell, version)
        # In a failover, a node's own retransmission makes a first attempt return a stored reply.
        is_duplicate = request.has_stored_outcome and (request.has_unknown_outcome or not is_new)
        return Reply(response.body, version, headers["Cell-Host"], is_duplicate)

    def _cache_version(self, cell: str, version: int) -> None:
        if len(self._versions) >= _MAX_CACHED_VERSIONS:
            self._versions.clear()
        self._versions[cell] = version
