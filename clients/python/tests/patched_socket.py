"""Replaces the TLS socket class after the client's import, as gevent's monkey patching does, and requires that calls use it."""

import ssl
import sys
from typing import Any

import driftproof

ca_file, token_file, *urls = sys.argv[1:]


class PatchedSocket(ssl.SSLSocket):
    send_count = 0

    def send(self, *arguments: Any) -> int:
        """Every second call reports a full buffer as gevent does."""
        PatchedSocket.send_count += 1
        return 0 if PatchedSocket.send_count % 2 else super().send(*arguments)

    def sendall(self, *_: Any) -> None:
        raise SystemExit("gevent's sendall fails with a timeout of 0")


ssl.SSLContext.sslsocket_class = PatchedSocket
with driftproof.Client(urls, ca_file=ca_file, token_file=token_file) as store:
    store.list_tenants()
if not PatchedSocket.send_count:
    raise SystemExit("the client has not used the patched class")
