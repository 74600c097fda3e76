# A flood evicted a peer's connection before its first call

**Found by** an independent model that ran `TestIdleConnectionsBeyondTheDescriptorLimitStopNoService` on two loaded cores.

**Symptom.** After a node's restart, all nodes were ready, but the status timed out for the rest of 90 s.

**Cause.** A connection was `unauthenticated` until its first request. After the HTTP/2 preface it had the grace period of an idle one, about 16 ms with 512 open files.
A gRPC client sends its first call a round trip later. The test below shows that eviction. That it caused the timeouts is inferred from the code and the runs below.

**Fix.** On the gRPC port, a handshake that proves a node certificate moves its connection to `peer`.

**Test.** `TestPeerConnectionIsNotEvictedBeforeItsFirstCall` fails without the fix.

**A second cause was in the test.** The flood's 2,304 goroutines shared a process with the healthy client. A goroutine there waited a median of 140 to 1,150 ms in the run queue,
and a node protects a handshake for 250 ms. The flood now has its own process, with the same connections and key exchange. No deadline has changed, and the easier form for few cores is gone.

**Measured** for the scenario with a token, on two cores of a shared machine.

| Form | Busy loops on those cores | Passed |
| --- | --- | --- |
| Easier | 0 or 2 | 5 of 5, in 18 to 88 s |
| Strict | 2 | 0 of 1 |
| Strict, with the flood in its own process | 2 | 3 of 4, in 37 to 119 s |
| The same with the fix | 2 or 4 | 8 of 8, in 30 to 56 s |

**Review.** An independent model found the test as strict as at `1173dc8` and before `6bdf7d4`: it has the same deadlines, requests, connections, key exchange and assertions.
Only the [limit of open files](open-files-reserve.md) had changed earlier. Without the connection limits, the unsecured scenario fails with "too many open files".
Evictions a second on one node of a loaded machine, with the flood in its own process and in the test's: 394 and 340 unsecured, 32 and 31 with a token, and 385 and 613 to 705 without one (one or two runs each).

**Cost.** On the gRPC port, a caller with both a node certificate and a token counts as `peer`, and not as `client`.

**Open.** A gRPC caller with a token has the same short grace period, and any [handshake can be evicted](handshake-flood.md#evicted-handshakes).
