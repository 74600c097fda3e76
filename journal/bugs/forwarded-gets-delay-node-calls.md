# One tenant's forwarded gets made healthy nodes refuse all tokens

**Found by** an independent model that tested the isolation of tenants.

**Symptom.** With 128 to 400 concurrent gRPC gets of 4 MB on each node, and links of 1 Gbit/s, nodes refused all tokens and failed `/readyz`, and the status timed out.

**Cause.** A node's own calls shared a stream with the gets that it forwarded, and a stream's responses arrive in order.

**Fix.** A node's pool sends everything but tenants' data and pings on a separate connection. In three runs, no node refused a token, and all 114 polls of the status were healthy.

**Test.** `TestNodeCallsDoNotWaitBehindForwardedGets` fails without the fix.

**Cost.** Up to two more connections from each peer. The node's own calls no longer keep the forwarding connection open, so the first forwarded or relayed request after an idle period dials.

**Still open.** Other tenants' forwarded requests wait behind the gets: two small puts timed out in each run with 400 gets. `TestForwardedPutDoesNotWaitBehindLargeGetsOfAnotherTenant` is expected to fail.
A first attempt with `max_value_bytes`, repeated on another stream, was considered and not built. It would count each large get twice against the rate limit, and covers no scan.

**Open files.** Another independent model ran 16 nodes with 32 files for each, and their peers evicted each other's connections about 70,000 times in 40 s. With 64, which the manual now requires, there was no eviction.
