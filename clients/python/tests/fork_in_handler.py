"""Forks in a signal handler during a call of OpenSSL, while another thread's fork waits for that call. It sends no request."""

import faulthandler
import os
import signal
import ssl
import threading
import time
from typing import Any
from unittest import mock

import driftproof
from driftproof._tls import _registry_lock

TIMEOUT_SECONDS = 3
create_default_context = ssl.create_default_context


def run_child(*_: Any) -> None:
    if not (process_id := os.fork()):
        os._exit(0)
    os.waitpid(process_id, 0)


def fork_twice(**options: Any) -> ssl.SSLContext:
    threading.Thread(target=run_child).start()
    while _registry_lock.acquire(blocking=False):
        _registry_lock.release()
        time.sleep(0.01)
    print("forking", flush=True)
    faulthandler.dump_traceback_later(TIMEOUT_SECONDS, exit=True)
    signal.raise_signal(signal.SIGUSR1)
    return create_default_context(**options)


signal.signal(signal.SIGUSR1, run_child)
with mock.patch("ssl.create_default_context", fork_twice):
    driftproof.Client(["https://127.0.0.1:1"])
