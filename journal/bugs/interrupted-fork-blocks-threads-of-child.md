# After a signal during a fork, the new threads of a Python child blocked

Found by an independent model on real processes: 33 of 214 children hung if several threads forked and a signal handler raised.
It was a remainder of [signal-during-fork-blocks-threads.md](signal-during-fork-blocks-threads.md).

The exception interrupted the wait for `_registry_lock`, and Python forked anyway. The child's copy of the lock belonged to another thread, so its release failed.
The child now resets the lock with `_at_fork_reinit`, as `logging` does. That method is private, but it is a C function, which a hook after a fork must be. The fix costs no time.

Test: `TestPythonChildOfAnInterruptedForkCanStartThreads`.
