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

**Left.** A delay of 500 ms holds only 64 callers for each core to the rate. More make up to two handshakes a second each. A request that a full `client` class refuses has no delay.
`TestHandshakesOfALargeFleetAreLimited` shows that, and is expected to fail. A longer delay would make Go clients dial again.
Holding the next handshakes of the fleet's addresses was rejected on paper: behind a proxy, it would keep other tenants from connecting.
