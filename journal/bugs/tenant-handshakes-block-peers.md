# One tenant's handshakes kept peers and other tenants out

**Found by** an independent model that tested the [limit on a tenant's handshakes](handshakes-of-one-token.md). That limit caused it, so it was never released.

**Symptom.** 2,000 hosts of one tenant opened a connection for each put to two nodes with one core each. After a restart, the third node needed 30 to over 60 s to become ready, and 10 of 17 new Go clients of another tenant failed.

**Cause.** A handshake that its tenant's delay did not cover kept its turn. The fleet so filled the queue in which all addresses take turns, and each new connection waited for a whole round.

**Fix.** Every authenticated handshake returns its turn. Only the tenant's own delay remains.

**Measurements.** One run each of the tester's script, on a shared machine:

| | Third node ready after | New clients of another tenant that failed |
| --- | --- | --- |
| Before | 30.1 s | 2 of 3 |
| After | 1.4 s | 0 of 20 |

**Test.** Without the fix, `TestLargeFleetDelaysNoPeerOrOtherTenant` fails with a delay of 1.6 s for a peer.

**Cost.** A large fleet [exceeds its tenant's rate](handshakes-of-one-token.md) again. `TestHandshakesOfOneTokenAreLimited` asserted that the turn is kept, so the marked `TestHandshakesOfALargeFleetAreLimited` replaces it.
Charging the excess to the fleet's own addresses [later fixed both](handshakes-of-one-token.md#large-fleets).
