"""Sends a request through one node after another, until it is answered or its deadline passes."""

import ipaddress
import random
import ssl
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from urllib.parse import quote

import httpx

from .errors import CellswarmError, OverloadedError, UnavailableError, create_error

_FIRST_ATTEMPT_TIMEOUT = 1.0
_MAX_ATTEMPT_TIMEOUT = 30.0
# A node gets this long after its own deadline to deliver its error.
_RESPONSE_MARGIN = 0.25
_FIRST_RETRY_DELAY = 0.02
_MAX_RETRY_DELAY = 0.5
# The server sends a heartbeat every 2 s.
_HEARTBEAT_TIMEOUT = 3.0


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


def format_cell_path(cell: str, *suffixes: str) -> str:
    type_name, _, name = cell.partition("/")
    segments = [type_name, name, *suffixes]
    if any(segment in ("", ".", "..") for segment in segments):
        raise ValueError(
            f"cell {cell!r} must have the form TYPE/NAME, "
            "and no type, name or method may be empty, '.' or '..'"
        )
    return "/v1/cells/" + "/".join(quote(segment, safe="") for segment in segments)


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _parse_url(text: str, allow_plain_http: bool) -> httpx.URL:
    url = httpx.URL(text.strip())
    if url.scheme not in ("http", "https"):
        raise ValueError(f"URL {text!r} must start with https:// or http://")
    if url.scheme == "http" and not (allow_plain_http or _is_loopback(url.host)):
        raise ValueError(
            f"URL {text!r} would send the token in clear text; use https or set allow_plain_http"
        )
    return url


class Dispatcher:
    def __init__(
        self, urls: Sequence[str], token: str, ca_file: str | None, allow_plain_http: bool
    ) -> None:
        if not urls:
            raise ValueError("urls must name at least one node")
        self._urls = [_parse_url(url, allow_plain_http) for url in urls]
        self._url_index = 0
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {token.strip()}"},
            verify=ssl.create_default_context(cafile=ca_file),
            limits=httpx.Limits(max_connections=None),
            # A proxy from the environment would receive the token of a plain loopback request.
            trust_env=False,
        )

    def close(self) -> None:
        self._http.close()

    def avoid_node(self, url: httpx.URL) -> None:
        """Makes the next request start at another node than that of `url`."""
        if self._urls[self._url_index].netloc == url.netloc:
            self._url_index = (self._url_index + 1) % len(self._urls)

    def send_request(self, request: Request) -> httpx.Response:
        """Returns a successful response, or raises the last error."""
        url_index, max_delay, start_time = self._url_index, _FIRST_RETRY_DELAY, time.monotonic()
        while True:
            # The timeout grows with the elapsed time, so a slow request also completes.
            now = time.monotonic()
            timeout = min(max(_FIRST_ATTEMPT_TIMEOUT, now - start_time), _MAX_ATTEMPT_TIMEOUT)
            timeout = max(min(timeout, request.deadline - now), 0.001)
            try:
                return self._send_attempt(self._urls[url_index], request, timeout)
            except (OverloadedError, UnavailableError):
                self._url_index = url_index = (url_index + 1) % len(self._urls)
                delay = random.uniform(0, max_delay)
                if time.monotonic() + delay >= request.deadline:
                    raise
            time.sleep(delay)
            max_delay = min(2 * max_delay, _MAX_RETRY_DELAY)

    def _send_attempt(self, url: httpx.URL, request: Request, timeout: float) -> httpx.Response:
        read_timeout = _HEARTBEAT_TIMEOUT if request.is_stream else timeout + _RESPONSE_MARGIN
        headers = {**request.headers, "Cell-Timeout-Ms": str(round(timeout * 1000))}
        http_request = self._http.build_request(
            request.method,
            url.copy_with(raw_path=request.path.encode()),
            headers=httpx.Headers(headers, encoding="utf-8"),
            content=request.body,
            timeout=httpx.Timeout(timeout, read=read_timeout),
        )
        error: CellswarmError
        try:
            response = self._http.send(http_request, stream=request.is_stream)
            if response.is_success:
                return response
            response.read()
            error = create_error(response.json())
        except (httpx.ConnectError, httpx.ConnectTimeout) as cause:
            raise UnavailableError("unavailable", f"cannot connect to {url}: {cause}") from cause
        except httpx.LocalProtocolError:
            raise ValueError("the token or sender is not a valid HTTP header value") from None
        except (httpx.TransportError, ValueError, KeyError, TypeError) as cause:
            error = UnavailableError("unavailable", f"no valid answer from {url}: {cause!r}")
        request.has_unknown_outcome |= isinstance(error, UnavailableError)
        raise error
