"""Forks during each kind of call of OpenSSL, whose locks a child would inherit, and requires that the fork waits only for that call."""

import os
import socket
import ssl
import sys
import threading
import time
from collections.abc import Callable
from datetime import timedelta
from typing import Any
from unittest import mock

import driftproof

CALL_SECONDS = 0.1
ca_file, token_file, *urls = sys.argv[1:]


def list_tenants(client_urls: list[str]) -> list[driftproof.Tenant]:
    with driftproof.Client(client_urls, ca_file=ca_file, token_file=token_file, timeout=timedelta(hours=1)) as store:
        return store.list_tenants()


def check_child(description: str, is_valid: Callable[[], bool]) -> None:
    if os.fork() == 0:
        os._exit(0 if is_valid() else 1)
    if os.wait()[1]:
        raise SystemExit(description)


def check_call(owner: object, name: str) -> None:
    original, has_started, has_ended = getattr(owner, name), threading.Event(), threading.Event()

    def delay_first_call(*arguments: Any, **options: Any) -> Any:
        if not has_started.is_set():
            has_started.set()
            time.sleep(CALL_SECONDS)
            has_ended.set()
        return original(*arguments, **options)

    with mock.patch.object(owner, name, delay_first_call):
        thread = threading.Thread(target=list_tenants, args=(urls,))
        thread.start()
        has_started.wait()
        check_child(f"the fork has not waited for {name}", has_ended.is_set)
        thread.join()


def check_silent_node() -> None:
    """The fork would otherwise take the 20 minutes of an attempt, which exceeds the test's timeout."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        silent_url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        threading.Thread(target=list_tenants, args=([silent_url],), daemon=True).start()
        with listener.accept()[0] as connection:
            connection.recv(1)
            check_child("the child's call has failed", lambda: isinstance(list_tenants(urls), list))


check_call(ssl, "create_default_context")
check_call(ssl.SSLContext, "wrap_socket")
for method_name in ("do_handshake", "send", "read"):
    check_call(ssl.SSLSocket, method_name)
check_silent_node()
