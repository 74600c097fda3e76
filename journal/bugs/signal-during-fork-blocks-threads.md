# A signal during a fork blocked the Python client's other threads

Found by an independent model on real processes. In 9 of 12 programs that got SIGINT while they forked, all other threads blocked in their next TLS call.
The fix of [forked-child-hangs-in-handshake.md](forked-child-hangs-in-handshake.md) had caused it.

Python runs a signal handler at the next bytecode, which was the first of the hook that releases the threads' locks, and the handler's exception aborted that hook.
The hooks after a fork are now C functions, so the exception reaches the caller of `fork`. The hook before a fork acquires and records each lock without bytecode in between.
`pthread_sigmask` was rejected by reasoning: another thread can receive the signal, and the main thread still runs the handler.

The fix has no cost. An exception in the hook before a fork is still dropped, as in any such hook; that fork then does not wait for the remaining calls of OpenSSL, and blocks no thread of the parent.

Test: `SignalHandlers` of `TestPythonClient`.
