# A fork in a Python signal handler deadlocks with another thread's fork

Open. Found by an independent model on real processes: 6 of 6 programs with both kinds of fork blocked within 15 s, and none with only one kind.
The fix of [forked-child-hangs-in-handshake.md](forked-child-hangs-in-handshake.md) caused it. That fix stays, because its bug needed no signal handler.

The handler runs during a call of OpenSSL, so it holds its thread's lock, and its fork waits for `_registry_lock`. The other fork holds that lock, and waits for the thread's.
No fix was attempted. The other fork could acquire with a timeout, and release all locks before a retry, but those steps must also survive a handler's exception at any bytecode.

Marked test: `TestPythonForkDoesNotHangInASignalHandlerOrDuringAThreadExit`, whose `fork_in_handler.py` forces that order.
