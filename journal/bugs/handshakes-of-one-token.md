# TLS handshakes with a valid token starved a node

**Found by** the developers, with the fix for [handshakes without a token](handshake-flood.md).

**Cause.** Every authenticated request returned its handshake's turn.

**Fix.** Each tenant, or token without one, has a rate of 128 handshakes a second for each core, with a burst of 10 s. Beyond it, a connection's first request waits up to 500 ms, which slows only that owner's clients.
Nodes have no such delay. At first, a handshake that the delay did not cover kept its turn. That [kept peers out](tenant-handshakes-block-peers.md), and was removed.

**Measurements.** One client put to a node with one core for 10 s, beside callers that opened a connection for each get. Each figure is one run, at a load average of 140.

| Callers | Puts before | Puts after | Gets before | Gets after |
| --- | --- | --- | --- | --- |
| 0 | 10,633; 5,418 | 11,826; 11,445 | | |
| 32 | 484; 401 | 8,420; 9,023 | 10,657; 9,497 | 2,591; 1,311 |
| 256 | 55 | 7,642 | 10,236 | 2,047 |

No get failed with the fix. The runs used its first version, so the row of 256 callers no longer applies.

**Tests.** `TestFirstRequestWaitsAboveTheRateOfItsOwner` checks the delay. `TestFleetWithOneTokenIsSlowedAndDelaysNoOtherOwner` guards the burst and the other owners.

**Cost.** The clients of a tenant that open a connection for each request are slowed to that rate.

## Large fleets

**Cause.** A delay of 500 ms holds only 64 callers for each core to the rate. More made up to two handshakes a second each. A longer delay would make Go clients dial again, and slows no caller that does not wait for its responses.

**Fix.** An address whose connections of the last day all had one owner waits in that owner's queue before the key exchange. The queue has the owner's rate and burst, and the order of the anonymous one.
An address of a peer, or of two owners, is exempt. That answers the earlier objection, that holding a proxy's address would keep other tenants out.
Sending the fleet's addresses to the queue of the refused ones was rejected on paper: it empties the anonymous bucket, which delays everyone.

**Tests.** `TestHandshakesOfALargeFleetAreLimited` and `TestOtherOwnerConnectsFromTheHostOfALargeFleet`. `TestFirstRequestWaitsAboveTheRateOfItsOwner` now uses a shared address, where its delay is still the only limit.

**Measurements.** The setup above, with an address for each caller. The figures are the last 10 s of 20, in three alternating runs on three shared cores.

| Callers | Puts before | Puts after | Gets before | Gets after | Closed connections after |
| --- | --- | --- | --- | --- | --- |
| 256 | 12,679; 8,560; 11,993 | 7,240; 13,968; 15,487 | 4,808 to 4,863 | 1,024 | 0 |
| 1,000 | 721; 519; 902 | 8,006; 16,505; 14,952 | 15,140 to 16,597 | 1,083 to 1,104 | 640 |

**Cost.** A connection that waits 5 s is closed, where the fleet was only slowed before. The first connection of a second owner from a flooding address can take several attempts.

**Left.** At a shared address, only the delay of 500 ms applies, since nothing names a handshake's owner before its key exchange. `TestHandshakesOfALargeFleetAtASharedAddressAreLimited` is expected to fail.

**Regression.** An independent model showed that hosts with a revoked token kept their turns in their former owner's queue, which closed 11 of 71 connections with the new token. A refused host now skips that queue: `TestRefusedHostsLeaveTheQueueOfTheirFormerOwner`.
The waiters also filled the limit of unauthenticated connections, each under its own address, so another tenant's shared address lost 247 of 248 connections. They now count toward their queue: `TestWaitersOfAnOwnersQueueDisplaceOnlyEachOther`.
