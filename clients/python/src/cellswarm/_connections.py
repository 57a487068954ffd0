"""Reuses the HTTP connections to one node. journal/client-protocol.md compares the libraries."""

import ipaddress
import ssl
from http.client import HTTPConnection, HTTPSConnection
from urllib.parse import urlsplit

from ._idle_list import IdleList


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _is_reusable(connection: HTTPConnection) -> bool:
    """An idle connection becomes readable only when the node closes it."""
    if connection.sock is None:
        return False
    try:
        connection.sock.settimeout(0)
        connection.sock.recv(1)
    except OSError as error:
        return isinstance(error, BlockingIOError | ssl.SSLWantReadError)
    return False


class ConnectionPool:
    """Threads may share a pool. It has as many connections as there were concurrent requests."""

    def __init__(self, url: str, tls_context: ssl.SSLContext, allow_plain_http: bool) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.port == 0:
            raise ValueError(
                f"URL {url!r} must have the form https://HOST:PORT or http://HOST:PORT"
            )
        if parts.scheme == "http" and not (allow_plain_http or _is_loopback(parts.hostname)):
            raise ValueError(
                f"URL {url!r} would send the token in clear text; use https or set allow_plain_http"
            )
        self.url = url
        self._tls_context = tls_context if parts.scheme == "https" else None
        self._address = (parts.hostname, parts.port or (443 if self._tls_context else 80))
        self._idle_connections: IdleList[HTTPConnection] = IdleList()

    def acquire_connection(self, timeout: float) -> HTTPConnection:
        """Returns an established connection, or raises `OSError`."""
        while connection := self._idle_connections.take_item():
            if _is_reusable(connection):
                return connection
            connection.close()
        if self._tls_context:
            connection = HTTPSConnection(*self._address, timeout=timeout, context=self._tls_context)
        else:
            connection = HTTPConnection(*self._address, timeout=timeout)
        connection.connect()
        return connection

    def release_connection(self, connection: HTTPConnection) -> None:
        """Call it only after the whole response was read."""
        self._idle_connections.put_item(connection)

    def close(self) -> None:
        while connection := self._idle_connections.take_item():
            connection.close()
