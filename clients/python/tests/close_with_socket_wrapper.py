"""Closes a client while socket.socket is a wrapper that has shutdown only on its instances, as after eventlet's monkey patching."""

import socket
import sys
from typing import Any
from unittest import mock

import driftproof

ca_file, token_file, *urls = sys.argv[1:]
original_class = socket.socket


class SocketWrapper:
    def __init__(self, *arguments: Any, **options: Any) -> None:
        self._socket = original_class(*arguments, **options)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._socket, name)


store = driftproof.Client(urls, ca_file=ca_file, token_file=token_file)
store.list_tenants()
print("closing", flush=True)
with mock.patch("socket.socket", SocketWrapper):
    store.close()
