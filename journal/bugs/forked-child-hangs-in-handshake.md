# A forked Python child hung if a thread of its parent was in a TLS handshake

Found by an independent model on real processes. About 1 child in 400 blocked permanently on a futex in its first handshake, even with a client of its own.

Python calls OpenSSL without the GIL, so a fork can copy one of OpenSSL's global locks while another thread holds it. Which lock was not identified.
Each thread of the client now holds a lock of its own during each call of OpenSSL, and `os.register_at_fork` takes all of them.
The TLS sockets are non-blocking and wait outside that lock, so a fork waits for no network. Afterwards 0 of 7,808 children hung.
The client also imports the `idna` codec at its start, because a fork could likewise copy the lock of that import.

| Option | Result |
| --- | --- |
| Let a fork wait for whole handshakes | Rejected by reasoning: a silent node would delay each fork by 6 s, and a first read also processes session tickets |
| One lock for all threads | Rejected by reasoning: its holder waits for the GIL, which serializes all threads' I/O |
| Override only `settimeout` | `do_handshake` restores the result of `gettimeout`, so a new connection had a timeout of 0. Two existing tests showed that |

Cost: a get over TLS took 343 to 505 µs of the client's CPU (mean 434), against 346 to 443 (mean 383), in four alternating runs on a busy host.
A program's own use of OpenSSL in other threads is beyond the client's control.

Test: `ForkDuringTLSCalls` of `TestPythonClient`.
