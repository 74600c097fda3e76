# `close` in a signal handler deadlocked the Python client

Found by an independent model on real processes. 7 of 60 processes whose SIGTERM handler called `close` needed SIGKILL.

`Node.close` took a lock that the interrupted frame held. The locks of nodes and of the session are now reentrant, and the code under them tolerates a handler between its steps. The fix has no cost.

Test: `SignalHandlers` of `TestPythonClient`.
