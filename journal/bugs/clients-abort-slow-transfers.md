# The Python and Node.js clients aborted slow transfers, and Python lost an early refusal

An independent model found both with a rate-limiting relay.

At 40 Mbit/s, 48 of 48 concurrent Node.js gets of 1 MiB failed, and at 13 Mbit/s a Python batch of 13 MiB did. The 6 s for a silent node covered a whole body: Node.js had one timer, and Python's `sendall` one timeout.
Both now upload in blocks of 64 KiB, and each block or received chunk restarts the timeout. The bytes that the kernel has buffered must still reach the node within one timeout.

Over TLS, Python 3.10 to 3.12 raise `SSLEOFError` for a write to a closed connection. The client read an early response only after a `ConnectionError`, so it missed a 401, and never reloaded its token. It now reads it after both.

Tests: `SlowTransfers` and `EarlyRefusal` in the clients' suite.
