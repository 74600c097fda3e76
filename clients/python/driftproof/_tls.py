"""TLS that is safe across a fork.

OpenSSL runs without the GIL, so a child could inherit one of its global locks from another thread, and block permanently.
Each thread therefore holds a lock of its own during a call of OpenSSL, and a fork takes all of those.
The sockets are non-blocking, and wait for the network without that lock, so that a silent node delays no fork.
"""

import functools
import http.client
import operator
import os
import selectors
import ssl
import threading
import time
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any

# Unlike epoll, these need no descriptor of their own. Windows has no poll.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)

# It guards _thread_locks and _locks_of_fork. All locks are reentrant, because a signal handler can fork.
_registry_lock = threading.RLock()
_thread_locks: "weakref.WeakSet[threading.RLock]" = weakref.WeakSet()
_locks_of_fork: "list[threading.RLock]" = []


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.lock = threading.RLock()
        with _registry_lock:
            _thread_locks.add(self.lock)


_thread_state = _ThreadState()


def _block_openssl_calls() -> None:
    # No bytecode, and so no signal handler, runs between the acquisition of a lock and its addition to the list.
    _locks_of_fork.extend(filter(operator.methodcaller("acquire"), list(_thread_locks)))


class _LockReleases:
    """Each iteration releases _locks_of_fork, and runs no bytecode."""

    __iter__ = staticmethod(functools.partial(map, operator.methodcaller("release"), _locks_of_fork))


if hasattr(os, "register_at_fork"):
    # The hooks after a fork must be C functions. A signal that has arrived during the fork is handled at the next bytecode,
    # and an exception of its handler would abort a Python function with the locks held.
    _hooks: list[Callable[[], object]] = [functools.partial(list, _LockReleases()), _locks_of_fork.clear]
    for _hook in _hooks:
        os.register_at_fork(after_in_parent=_hook, after_in_child=_hook)
    # If a signal handler's exception has interrupted the acquisition, the child's copy belongs to another thread.
    os.register_at_fork(after_in_parent=_registry_lock.release, after_in_child=_registry_lock._at_fork_reinit)  # type: ignore[attr-defined]
    # The hooks before a fork run in reverse order.
    os.register_at_fork(before=_block_openssl_calls)
    os.register_at_fork(before=_registry_lock.acquire)


if TYPE_CHECKING:
    _MixinBase = ssl.SSLSocket
else:
    _MixinBase = object


class _SocketMixin(_MixinBase):
    """It extends the socket class of ssl or of gevent. In both, recv_into uses read."""

    def settimeout(self, timeout_seconds: float | None) -> None:
        self._timeout_seconds = timeout_seconds or 0
        super().settimeout(0)

    def gettimeout(self) -> float:
        """The base class restores this timeout after the handshake."""
        return self._timeout_seconds

    def do_handshake(self, *arguments: Any) -> None:
        self._call_openssl(super().do_handshake, arguments)

    def read(self, *arguments: Any) -> Any:
        return self._call_openssl(super().read, arguments)

    def sendall(self, data: Any, flags: int = 0) -> None:
        """gevent's sendall would apply the base class's timeout of 0."""
        remaining = memoryview(data)
        while remaining:
            remaining = remaining[self._call_openssl(self._send_once, (remaining, flags)) :]

    def _send_once(self, data: memoryview, flags: int) -> int:
        """gevent's send returns 0 where that of ssl raises."""
        if byte_count := self.send(data, flags):
            return byte_count
        raise ssl.SSLWantWriteError

    def _call_openssl(self, method: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            try:
                with _thread_state.lock:
                    return method(*arguments)
            except ssl.SSLWantReadError:
                event = selectors.EVENT_READ
            except ssl.SSLWantWriteError:
                event = selectors.EVENT_WRITE
            with _Selector() as selector:
                selector.register(self.fileno(), event)
                if not selector.select(deadline - time.monotonic()):
                    raise TimeoutError("timed out")


def create_tls_context(ca_file: str | Path | None) -> ssl.SSLContext:
    with _thread_state.lock:
        context = ssl.create_default_context(cafile=ca_file)
    # gevent can replace the base class after the import of this module.
    context.sslsocket_class = type("_Socket", (_SocketMixin, context.sslsocket_class), {})
    return context


class SecureConnection(http.client.HTTPConnection):
    """tls_context is a result of create_tls_context."""

    default_port = http.client.HTTPS_PORT

    def __init__(self, host: str, port: int, timeout_seconds: float, tls_context: ssl.SSLContext) -> None:
        super().__init__(host, port, timeout_seconds)
        self._tls_context = tls_context

    def connect(self) -> None:
        super().connect()
        try:
            with _thread_state.lock:
                self.sock = self._tls_context.wrap_socket(self.sock, server_hostname=self.host, do_handshake_on_connect=False)
            self.sock.settimeout(self.timeout)
            self.sock.do_handshake()
        except BaseException:
            self.close()
            raise
