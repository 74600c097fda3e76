"""Forks while OpenSSL frees the state of an exiting thread, and requires that the child can use OpenSSL. It sends no request."""

import contextlib
import ctypes
import faulthandler
import gc
import importlib.util
import os
import threading

TIMEOUT_SECONDS = 3
PAUSE_SECONDS = 20
exiting_thread_ids: set[int] = set()
is_in_destructor, has_forked = threading.Event(), threading.Event()
libc = ctypes.CDLL(None)


def free_memory(address: int, *_: object) -> None:
    if threading.get_ident() in exiting_thread_ids:
        exiting_thread_ids.clear()
        is_in_destructor.set()
        has_forked.wait(PAUSE_SECONDS)
    libc.free(ctypes.c_void_p(address))


# OpenSSL accepts the callback only before its first allocation, and so before the import of ssl.
ssl_module = importlib.util.find_spec("_ssl")
assert ssl_module
free_callback = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_int)(free_memory)
ctypes.CDLL(ssl_module.origin if ssl_module.has_location else None).CRYPTO_set_mem_functions(None, None, free_callback)

import driftproof  # noqa: E402


def use_openssl() -> None:
    """An empty ca_file is refused by OpenSSL, which gives the thread an error queue."""
    with contextlib.suppress(Exception):
        driftproof.Client(["https://127.0.0.1:1"], ca_file=os.devnull)


def use_openssl_and_exit() -> None:
    use_openssl()
    gc.collect()
    exiting_thread_ids.add(threading.get_ident())


threading.Thread(target=use_openssl_and_exit).start()
is_in_destructor.wait(PAUSE_SECONDS)
print("forking", flush=True)
if os.fork() == 0:
    faulthandler.dump_traceback_later(TIMEOUT_SECONDS, exit=True)
    (thread := threading.Thread(target=use_openssl)).start()
    thread.join()
    os._exit(0)
has_forked.set()
# OpenSSL's exit handler would call free_callback after the interpreter's finalization.
os._exit(1 if os.wait()[1] else 0)
