"""Requires that a signal handler blocks no thread, whether it raises during a fork or closes the client during a call."""

import _thread
import faulthandler
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

TIMEOUT_SECONDS = 20
ca_file, token_file, *urls = sys.argv[1:]
faulthandler.dump_traceback_later(TIMEOUT_SECONDS, exit=True)
signal.signal(signal.SIGINT, signal.default_int_handler)
# Modules that register Python functions as hooks would take the exception in place of the client.
# This hook follows theirs and precedes the client's, and has the effect of a SIGINT during the system call.
os.register_at_fork(after_in_parent=_thread.interrupt_main)

import driftproof  # noqa: E402


def check_signal_during_fork(store: driftproof.Client) -> None:
    with ThreadPoolExecutor(1) as executor:
        executor.submit(store.list_tenants).result()
        try:
            if os.fork() == 0:
                os._exit(0)
            os.getpid()
        except KeyboardInterrupt:
            os.wait()
        else:
            os.write(2, b"a hook of the fork has dropped the KeyboardInterrupt\n")
            os._exit(1)
        executor.submit(store.list_tenants).result()


def check_close_in_handler(store: driftproof.Client) -> None:
    def raise_signal(_: Any) -> bool:
        signal.raise_signal(signal.SIGTERM)
        return False

    store.list_tenants()
    signal.signal(signal.SIGTERM, lambda *_: store.close())
    with mock.patch("driftproof._connections._is_readable", raise_signal):
        try:
            store.list_tenants()
        except driftproof.DriftproofError:
            return
    raise SystemExit("a call has succeeded after close")


with driftproof.Client(urls, ca_file=ca_file, token_file=token_file) as client:
    check_signal_during_fork(client)
    check_close_in_handler(client)
