# A forked Python child hangs if a thread of its parent exits during the fork

Open. Found by an independent model on real processes: 11 of 13,097 children of a parent with short-lived threads blocked in OpenSSL, and 0 of 8,133 if no thread exited (Python 3.11.7, OpenSSL 3.0.22).
It is a remainder of [forked-child-hangs-in-handshake.md](forked-child-hangs-in-handshake.md).

OpenSSL's thread destructor takes a global lock after Python has finished with the thread, and so outside the client's locks. A child that copies that lock blocks at a new thread's first call of OpenSSL.
No fix was attempted, since Python code cannot hold a lock around that destructor. Calling OpenSSL only from threads that never exit would add a thread switch to each read and write.

Marked test: `TestPythonForkDoesNotHangInASignalHandlerOrDuringAThreadExit`, whose `fork_during_thread_exit.py` pauses the destructor in OpenSSL's `free` callback.
