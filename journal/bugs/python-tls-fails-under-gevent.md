# The Python client's TLS failed under gevent

Found by a model that ran the client under gevent 26.4.0 against a secured cluster. Each call raised `TypeError`.
The fix of [forked-child-hangs-in-handshake.md](forked-child-hangs-in-handshake.md) had caused it.

The client's socket class assumed the base class of `ssl`. gevent's `sendall` passes `send` a keyword argument and applies the base class's timeout of 0, and its `send` returns 0 for a full buffer.
If the patching followed the client's import, the class also had a base that gevent's context cannot construct.
The client now has its own `sendall`, and derives the class from that of each context. The cost is one class for each client.

Test: `PatchedSocketClass` of `TestPythonClient`, which imitates gevent's class. gevent itself is not in CI.
