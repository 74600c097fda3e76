# The Python client's `close` fails under eventlet

Open. Found by an independent model on real processes: after `eventlet.monkey_patch()`, `close` always raises `AttributeError`, and watches continue. gevent is not affected.

`close` calls `socket.socket.shutdown` on the class, because `SSLSocket.shutdown` would discard the TLS state. eventlet's class has that method only on its instances.
Shutting down a duplicate of the descriptor was rejected by reasoning: it fails at the descriptor limit, and another thread can close and reuse the number before the duplication, so that an unrelated socket is shut down.

Marked test: `TestPythonClientClosesWithASocketWrapper`. It imitates eventlet's class, and needs no eventlet.
