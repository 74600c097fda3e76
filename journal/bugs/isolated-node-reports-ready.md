# A node that refused every token reported that it was ready

**Found by** the developers, after the fix of [revoked tokens on an isolated node](isolated-node-accepts-revoked-token.md), which caused it. It was never released.

**Symptom.** An isolated node answered every token with `unavailable`, and `/readyz` with 200, so a load balancer would keep sending it requests.

**Cause.** The probe checked only that the node had read the tokens once.

**Fix.** `/readyz` and the gRPC health service also fail while the node is isolated.

**Tests.** `TestIsolatedNodeStopsAcceptingARevokedToken` fails without the fix. `TestIsolatedNodeRefusesTokensUntilOneNeighborAnswers` checks that one neighbor restores readiness.

**Cost.** A load balancer drops the last running node of a secured cluster, so callers with a node certificate must use its own address.
