# A relayed request could close a stream between two nodes

**Found by** an independent model that read the relay.

**Symptom.** On three secured nodes, a `read-only` token relayed 17,000 gets, and then one without an ID whose key filled a frame of 64 MiB.
The leader ended the follower's stream with "a frame has 67108865 bytes", which fails every call on that stream.

**Cause.** A relay drops `relay_to_node_id` and assigns its own ID, which is longer from 16,384 on. The sender checked no size.
It also chose the connection for large requests by the value and the steps alone, so a long key travelled with the small requests of all tenants.

**Fix.** `Pool.Call` answers `too_large` for a request whose bytes or steps its receiver would refuse, and chooses the connection by the whole size. That covers every caller, not only the relay.

**Tests.** `TestOversizedRequestClosesNoStream` and `TestRequestWithALongKeyUsesTheConnectionForLargeRequests` fail without the fix. The case on three nodes now gets `too_large`.

**Cost.** Each call computes its size once more. That was not measured.
