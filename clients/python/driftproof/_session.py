"""Sends requests with the session timestamp and the token, and repeats them on other nodes."""

import contextlib
import http.client
import math
import os
import random
import secrets
import ssl
import threading
import time
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from ._connections import Node, write_request
from ._encoding import Fields, encode_header_value, format_query
from ._errors import DriftproofError, combine_attempts, is_retryable
from ._failover import Failover, NodeRing
from ._first_attempt import MAX_SESSION_AGE_SECONDS, FirstAttempt
from ._responses import parse_document, read_document, read_error
from ._results import decode_error

_MIN_DELAY_SECONDS, _MAX_DELAY_SECONDS = 0.002, 0.5
# Each attempt gets this share of the timeout, so that a silent node leaves time for others.
# The last one gets no less, which would only make its outcome unknown.
_ATTEMPT_SHARE = 1 / 3
# The socket outlasts the node's timeout by this long, so that the node can name the cause.
_SOCKET_MARGIN_SECONDS = 1

_ContentReader = Callable[[http.client.HTTPResponse], Any]


@dataclass(slots=True)
class Request:
    method: str
    path: str
    query: Fields = field(default_factory=dict)
    body: bytes | None = None
    headers: dict[str, str] = field(default_factory=dict)
    is_write: bool = False
    # It is false for a write that a repeat would apply again.
    is_idempotent: bool = True
    first_attempt: FirstAttempt | None = None


@dataclass(slots=True)
class Response:
    # The request had this one.
    token: str | None
    content: Any
    # It is true if an earlier attempt may have been applied.
    follows_unknown_outcome: bool


class Backoff:
    """The deadline of one call, and the growing delays between its attempts."""

    def __init__(self, timeout_seconds: float) -> None:
        self.restart(timeout_seconds)

    def restart(self, timeout_seconds: float) -> None:
        self._deadline = time.monotonic() + timeout_seconds
        self._delay_seconds = _MIN_DELAY_SECONDS

    def wait_for_retry(self) -> bool:
        """Return false if it is too late to start another attempt."""
        time.sleep(random.uniform(0, self._delay_seconds))
        self._delay_seconds = min(2 * self._delay_seconds, _MAX_DELAY_SECONDS)
        return time.monotonic() < self._deadline


class Session:
    """It uses one node until that fails. It is thread-safe."""

    def __init__(self, nodes: list[Node], token: str | None, token_file: Path | None, timeout_seconds: float) -> None:
        self.timestamp = 0
        # This is when a response last raised timestamp.
        self._advanced_at = -math.inf
        self.timeout_seconds = timeout_seconds
        self.ring = NodeRing(nodes)
        self._token_file = token_file
        self._token = _read_token(token_file) if token_file else token
        self._locks_by_process_id: dict[int, threading.RLock] = {}
        self._is_closed = False

    @property
    def _lock(self) -> "threading.RLock":
        """Each process has its own, because a fork can copy a lock that another thread holds. A signal handler can reenter it."""
        return self._locks_by_process_id.setdefault(os.getpid(), threading.RLock())

    def close(self) -> None:
        self._is_closed = True
        for node in self.ring.nodes:
            node.close()

    def observe_timestamp(self, timestamp: int) -> None:
        with self._lock:
            # A signal handler could raise self.timestamp after a call of max, but does not run between these two lines.
            if timestamp > self.timestamp:
                self.timestamp = timestamp

    def make_first_attempt(self, result_milliseconds: int = 0) -> FirstAttempt:
        """An idle session starts with 0, whose refusal has a current timestamp."""
        is_idle = time.monotonic() - self._advanced_at > MAX_SESSION_AGE_SECONDS
        return FirstAttempt(0 if is_idle else self.timestamp, result_milliseconds)

    def reload_token(self, refused_token: str | None) -> bool:
        """Return whether the token file has another token."""
        if self._token_file:
            # The file may be in the middle of its replacement.
            with contextlib.suppress(OSError, TypeError):
                self._token = _read_token(self._token_file)
        return self._token != refused_token

    def fetch_document(self, request: Request) -> Any:
        return self.send_request(request).content

    def send_write(self, request: Request, idempotency_key: str | None = None, result_milliseconds: int = 0) -> Any:
        """Every attempt has the same key, so a repeat returns the first result."""
        request.headers["Idempotency-Key"] = idempotency_key or make_idempotency_key()
        request.is_write, request.first_attempt = True, self.make_first_attempt(result_milliseconds)
        return self.fetch_document(request)

    def send_request(self, request: Request, read_content: _ContentReader = read_document) -> Response:
        failover = Failover(self.ring)
        response = self.send_attempts(request, Backoff(self.timeout_seconds), failover, read_content)
        failover.record_answer()
        return response

    def send_attempts(self, request: Request, backoff: Backoff, failover: Failover, read_content: _ContentReader) -> Response:
        may_be_applied = False
        while True:
            token = self._token
            try:
                with self._open_response(failover, token, request) as response:
                    return Response(token, read_content(response), may_be_applied)
            except DriftproofError as error:
                may_be_applied |= request.is_write and error.code == "outcome_unknown"
                first_attempt = request.first_attempt
                if first_attempt and error.code == "outcome_unknown":
                    first_attempt.record_unknown_outcome()
                is_too_late = first_attempt and error.code == "stale_attempt" and not first_attempt.renew(self.timestamp)
                if is_unrepeatable := may_be_applied and not request.is_idempotent:
                    self.ring.leave_node(failover.node)
                if is_too_late or is_unrepeatable or not self._prepare_retry(error, failover, token, backoff):
                    raise combine_attempts(error, may_be_applied) from error.__cause__

    def stream_documents(self, request: Request, backoff: Backoff, failover: Failover, idle_seconds: float) -> Generator[Any, None, None]:
        """Yield the lines of one response. Return if the caller should open another, as it should after idle_seconds without data."""
        token = self._token
        try:
            with self._open_response(failover, token, request, idle_seconds) as response:
                failover.record_answer()
                while (line := response.readline()).endswith(b"\n"):
                    document = parse_document(line)
                    if document["type"] == "error":
                        raise decode_error(document)
                    yield document
                raise ConnectionError("the stream has ended")
        except DriftproofError as error:
            if not self._prepare_retry(error, failover, token, backoff):
                raise

    def _prepare_retry(self, error: DriftproofError, failover: Failover, token: str | None, backoff: Backoff) -> bool:
        """Return whether another attempt should follow the one that got error with token."""
        if error.code == "unauthenticated":
            return self.reload_token(token) and backoff.wait_for_retry()
        if not is_retryable(error):
            failover.record_answer()
            return False
        if self._is_closed:
            return False
        if not backoff.wait_for_retry():
            failover.record_timeout(error.code == "overloaded")
            return False
        if error.code != "stale_attempt":
            failover.advance_node(error.code == "overloaded")
        return True

    @contextlib.contextmanager
    def _open_response(
        self, failover: Failover, token: str | None, request: Request, idle_seconds: float = 0
    ) -> Iterator[http.client.HTTPResponse]:
        """Make one attempt. Each failure, also while the body is read, is a DriftproofError. Only the body gets idle_seconds more."""
        node = failover.node
        timeout_seconds = max(0.001, self.timeout_seconds * _ATTEMPT_SHARE)
        target = f"{request.path}?{format_query(request.query | {'timeout': f'{timeout_seconds:.3f}s'})}"
        headers = request.headers | {"Driftproof-After": str(self.timestamp)}
        if request.first_attempt:
            headers["Driftproof-First-Attempt"] = str(request.first_attempt.timestamp)
        if token:
            headers["Authorization"] = f"Bearer {token}"
        failure_code = "unavailable"
        try:
            with contextlib.ExitStack() as cleanup:
                self._require_open()
                connection = node.acquire_connection(timeout_seconds + _SOCKET_MARGIN_SECONDS)
                # The connection drops its socket if the response will close it.
                open_socket = connection.sock
                cleanup.callback(connection.close)
                self._require_open()
                if request.is_write:
                    failure_code = "outcome_unknown"
                # A node can refuse a request, and close the connection, before it has read all of it.
                with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
                    write_request(connection, request.method, target, request.body, headers)
                response = cleanup.enter_context(connection.getresponse())
                if (timestamp := int(response.headers.get("Driftproof-Timestamp", 0))) > self.timestamp:
                    self.observe_timestamp(timestamp)
                    self._advanced_at = time.monotonic()
                error = None if response.status < http.client.MULTIPLE_CHOICES else read_error(response, failure_code)
                if not error:
                    if idle_seconds:
                        open_socket.settimeout(timeout_seconds + _SOCKET_MARGIN_SECONDS + idle_seconds)
                    yield response
                cleanup.pop_all()
        except (OSError, http.client.HTTPException) as cause:
            failover.record_connection_failure()
            raise DriftproofError(failure_code, f"the connection to {node.url} failed: {cause!r}") from cause
        node.release_connection(connection)
        if error:
            raise error

    def _require_open(self) -> None:
        if self._is_closed:
            raise DriftproofError("unavailable", "the client is closed")


def make_idempotency_key() -> str:
    return secrets.token_urlsafe(16)


def _read_token(path: Path) -> str:
    return encode_header_value("the content of token_file", path.read_text("latin-1").strip())
