# An idempotency key without a tenant ID, after the name's re-creation

## Problem

A delete by name with idempotency key K was applied. The tenant was deleted and re-created, and the new one acknowledged a put of that key.
The retry of the delete, with K, removed the value. An independent model showed this on three real nodes; it needs no server fault.

[The earlier analysis](../bugs/repeat-after-deletion.md) proved that the retry has the bytes of a first write to the new tenant, and called a fix impossible.
That proves only that the request is ambiguous. An ambiguous request can be refused.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Require a tenant ID with every idempotency key | Right, but it breaks every caller by name, although most names are never re-created |
| Search the predecessors' shards for the key | Each write would depend on dozens of other shards, and a hit still could not tell a retry from a reuse |
| Refuse by name if the name has ever had another tenant | Needs a permanent record for each deleted name, and the refusal never ends |
| Let the shard compare the predecessor's deletion with its watermark | No catalog read. But a refusal is not final there: a delayed attempt could apply after the watermark has risen, although its call was told "not applied" |
| Refuse by name until the safe point passes the predecessor's deletion (chosen) | Breaks only the callers that were exposed |

## Why it is right

1. A predecessor's write is below its fences, and so below its `deleted_at`. Earlier predecessors were deleted earlier.
2. The safe point trails the present by the retention. Once it has passed `deleted_at`, any first attempt is older than the retention, and the API already says that such a repeat may apply again.
3. The creating transaction finds `deleted_at` as the tombstone in the history of the name's catalog key, and stores it in the tenant's record. No other record is needed:
   the history omits the tombstone only at or below the catalog's watermark, which the safe point has passed.
4. The catalog clears the field in its answers once the safe point has passed it. The safe point never falls, so a cached "clear" stays true, and a cached "set" only causes a catalog read.
5. A cache that still holds the predecessor meets its fence before any retry record (`checks_fence_first`), and then resolves the name.

The check is before the request is sent, so the refusal means "not applied". Puts, deletes, batches and atomic batches share it in `sendWrite`.
The CLI resolves the name itself and then writes by ID, so it had the same bug; it calls the same check.
A tenant's token holds an ID and needs no check. It never gets the field, which would reveal a predecessor.

## Cost and limits

- A creation makes one more catalog read. A refused write or batch makes one resolution. Accepted writes pay nothing.
- A node that restarts during a catalog outage cannot learn the safe point, so it answers `unavailable` to such writes for a re-created name. `tenant_id` avoids that.
- The field is stored from cluster version 4 on. Treating older tenants as re-created would have refused valid writes during every rolling upgrade.
- A Go handle addresses one ID, so a retry on it is safe. A program that opens a new handle by name for a retry must keep the ID, or check `HasRecentPredecessor`.
