# A pause of the process closed its client streams

**Found by** `TestRow01ResumedLeaderIssuesNothing`, which failed once in CI with `connection reset by peer`.

**Cause.** A pause of over 3 s that interrupts a worker's cycle makes that worker look stalled until it runs again. A stream whose check ran first was closed, as for a [stalled disk](stalled-worker-holds-requests.md).
Clients repeated their requests, so nothing was lost.

**Fix.** A stream closes only if two checks, 500 ms apart, find a stalled worker. It still closes within 4 s of the start of a stall. The failed test is unchanged.

**Test.** `TestResumedCycleDoesNotEndAClientStream` fails without the fix. `TestOnlyANewStallEndsAClientStream` now expects the second check.
On a machine whose 32 cores were overloaded, `TestRow01ResumedLeaderIssuesNothing` failed in 6 of 240 runs before the fix, and in none of 640 after it.

**Cost.** Two timer events a second for each client stream, instead of one.
