"""The connections to the nodes."""

import contextlib
import encodings.idna  # noqa: F401 The first connection would import it, and a fork could copy the lock of that import.
import http.client
import io
import os
import selectors
import socket
import ssl
import threading
import urllib.parse
import weakref

from ._tls import SecureConnection

_MAX_IDLE_CONNECTIONS = 64
_UPLOAD_BLOCK_BYTES = 64 << 10


class _LineReader(io.BufferedReader):
    """http.client would take the end of the stream for the end of a header."""

    def readline(self, size: int | None = -1) -> bytes:
        line = super().readline(size)
        if not line.endswith(b"\n"):
            raise ConnectionError("the response ends before the end of a line")
        return line


class _StrictResponse(http.client.HTTPResponse):
    def begin(self) -> None:
        self.fp = _LineReader(self.fp.detach())
        super().begin()


class Node:
    """Keeps the connections to one URL for reuse. It is thread-safe."""

    def __init__(self, url: str, tls_context: ssl.SSLContext) -> None:
        parts = urllib.parse.urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or "@" in parts.netloc or parts.path.strip("/") or parts.query:
            raise TypeError("an element of urls does not have the form https://HOST:PORT or http://HOST:PORT")
        self.url = url
        self.is_secure = parts.scheme == "https"
        self._host, self._port = parts.hostname, parts.port or (443 if self.is_secure else 80)
        self._tls_context = tls_context
        self._forget_connections()

    def _forget_connections(self) -> None:
        # It is reentrant, because a signal handler can call close.
        self._lock = threading.RLock()
        self._idle_connections: list[http.client.HTTPConnection] = []
        self._sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()
        # It is set last, so that no other thread of a forked process takes one of the parent's connections.
        self._process_id = os.getpid()

    def _leave_parent_connections(self) -> None:
        """After a fork, two processes would otherwise read each other's responses."""
        if self._process_id != os.getpid():
            self._forget_connections()

    def _pop_idle_connection(self) -> http.client.HTTPConnection | None:
        """A signal handler could empty the list between a test of its length and the pop."""
        try:
            return self._idle_connections.pop()
        except IndexError:
            return None

    def acquire_connection(self, timeout_seconds: float) -> http.client.HTTPConnection:
        """Return an open connection, on which each send and receive has timeout_seconds."""
        self._leave_parent_connections()
        with self._lock:
            while connection := self._pop_idle_connection():
                if not _is_readable(connection.sock):
                    connection.sock.settimeout(timeout_seconds)
                    return connection
                connection.close()
        if self.is_secure:
            connection = SecureConnection(self._host, self._port, timeout_seconds, self._tls_context)
        else:
            connection = http.client.HTTPConnection(self._host, self._port, timeout=timeout_seconds)
        connection.response_class = _StrictResponse
        connection.connect()
        with self._lock:
            self._sockets.add(connection.sock)
        return connection

    def release_connection(self, connection: http.client.HTTPConnection) -> None:
        """The response of connection has been read to its end."""
        with self._lock:
            if connection.sock is not None and len(self._idle_connections) < _MAX_IDLE_CONNECTIONS:
                self._idle_connections.append(connection)
            else:
                connection.close()

    def close(self) -> None:
        """Close the idle connections, and interrupt the threads that use the others."""
        self._leave_parent_connections()
        with self._lock:
            for open_socket in self._sockets:
                # SSLSocket.shutdown would discard the TLS state, and let another thread send plain text.
                with contextlib.suppress(OSError):
                    socket.socket.shutdown(open_socket, socket.SHUT_RDWR)
            while connection := self._pop_idle_connection():
                connection.close()


def write_request(connection: http.client.HTTPConnection, method: str, target: str, body: bytes | None, headers: dict[str, str]) -> None:
    """Send body in blocks, because the socket's timeout bounds a whole send, however it progresses."""
    if body is None:
        connection.request(method, target, None, headers)
        return
    blocks = (body[start : start + _UPLOAD_BLOCK_BYTES] for start in range(0, len(body), _UPLOAD_BLOCK_BYTES))
    connection.request(method, target, blocks, headers | {"Content-Length": str(len(body))})


def _is_readable(idle_socket: socket.socket) -> bool:
    """An idle connection is readable only once the node has closed it."""
    with selectors.DefaultSelector() as selector:
        selector.register(idle_socket, selectors.EVENT_READ)
        return bool(selector.select(0))
