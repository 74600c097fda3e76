"""Interrupts a fork that waits for another thread's, and requires that the child's new threads can use TLS. It sends no request."""

import faulthandler
import functools
import os
import signal
import threading

import driftproof
from driftproof._tls import _registry_lock

TIMEOUT_SECONDS = 20
SIGNAL_INTERVAL_SECONDS = 0.05
is_locked = threading.Event()


def hold_lock_of_fork() -> None:
    with _registry_lock:
        is_locked.set()
        threading.Event().wait()


def raise_once(*_: object) -> None:
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
    raise KeyboardInterrupt


threading.Thread(target=hold_lock_of_fork, daemon=True).start()
is_locked.wait()
signal.signal(signal.SIGALRM, raise_once)
# This hook directly precedes the client's, and runs no bytecode, so the handler can run only while the fork waits for the lock.
os.register_at_fork(before=functools.partial(signal.setitimer, signal.ITIMER_REAL, SIGNAL_INTERVAL_SECONDS, SIGNAL_INTERVAL_SECONDS))
if os.fork() == 0:
    faulthandler.dump_traceback_later(TIMEOUT_SECONDS, exit=True)
    (thread := threading.Thread(target=driftproof.Client, args=(["https://127.0.0.1:1"],))).start()
    thread.join()
    os._exit(0)
if os.wait()[1]:
    raise SystemExit("a new thread of the child has blocked")
