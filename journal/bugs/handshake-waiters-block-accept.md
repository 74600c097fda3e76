# Waiters for a handshake's turn kept new connections out

**Found by** the developers, who ran `TestIdleConnectionsBeyondTheDescriptorLimitStopNoService` with `GOMAXPROCS=2`. The [limit on handshakes](handshake-flood.md) caused it, so it was never released.

**Symptom.** Beside 768 leaked connections, with or without a token, clients and peers of a node with 512 open files could not connect. A put failed after 90 s with "no response for 2s".

**Cause.** A connection that only waited for its turn had the 250 ms of protection of a handshake in progress. The node then accepted so slowly that new connections timed out in the kernel's backlog.

**Fix.** A waiter has the grace period of an idle connection, with which a full backlog drains in a second.

**Tests.** `TestWaiterForAHandshakeTurnDoesNotDelayANewConnection` fails without the fix. So did both secured cases of the first test on two cores.
With its restored deadlines, the case without a token passed two of three runs there, at a load average of 100. It failed its one run without the fix.

**Cost.** On a node with fewer than 1,024 `unauthenticated` connections, a flood closes more new connections from its own address, whose clients must dial again.
`TestHandshakesCompleteBesideAFloodFromTheirAddress` had 26 failures of 30 in 8 s, against 17 in 56 s, in one run each.
