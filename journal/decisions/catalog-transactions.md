# Catalog transactions and tenant deletion

## Problem

A deposed leader's controller can run beside its successor, a response can be lost, and a request can arrive long after its
sender gave up. The catalog's shard offers only an atomic write with conditions on single keys, and does not deduplicate it.
On top of that, 9,000 tenants must be created in seconds, and a tenant's name must not become free while a client with a cached
ID can still get a write acknowledged.

## Transactions

Only the last option was built. The others were rejected by reasoning.

| Option | Outcome |
| --- | --- |
| Catalog commands in the shard's apply loop | Exact, but a second state machine beside the data path, with its own snapshot and format rules |
| A condition on each key that was read | A scan has no key to put a condition on, so a new snapshot could race with the safe point. "Absent" can become true again, so a delayed create could apply after the tenant was deleted |
| The same, one transaction for each request | Every create changes the ID counter, so of N concurrent creates one commits in each round |
| Every transaction rewrites one root record, and one task commits them in batches (chosen) | Serializable with a single condition. A delayed attempt fails after any later commit |

- 3,000 concurrent creates take fewer than 10 transactions (`TestConcurrentCreatesShareTransactions`).
- On six real nodes that shared 4 cores of a busy machine, in two runs, 9,000 concurrent creates took 1.2 and 0.5 s, as many
  resolves 0.25 and 0.14 s, snapshots 1.8 and 0.9 s, and deletes 4.4 and 1.8 s.
- The root holds an epoch that each new controller raises. After that, the old one cannot commit, so the nodes that the new one
  loads stay current without polling.
- A session timestamp in the future would have failed a whole batch. Each request first makes its own read above that timestamp.
- Results are stored under the request ID until they are 10 minutes older than the safe point. `tenant_exists` is stored too.
  Otherwise a client could be told "not applied", and a delayed earlier attempt could create the tenant once the name was free.
- A delete and a create of one name can meet in a batch, which has one timestamp. The create is ordered first and refused, so
  `created_at` is strictly above the predecessor's `deleted_at`.

## Deletion

Mark, fence every shard, commit above all fences, answer, then tell the shards `deleted_at` and drop the record.

| Alternative | Why not |
| --- | --- |
| Free the name first and let caches expire | It depends on clocks, and a paused client outlasts any expiry |
| Fence without a mark | A crash after the first fence leaves a tenant that refuses some writes, and no record that would finish the deletion |
| Send `deleted_at` with the first fence | It is not known yet: it must be above every fence, and one shard's clock may be 600 ms ahead |
| Tell the shards before answering | It adds a commit to each delete, and the purge cannot start before the retention has passed anyway |

Of two different requests to delete one ID, the second helps to finish and then gets `tenant_not_found`.

## Evidence

The tests run on an in-memory shard protocol, in simulated time, with a tenth of the responses lost and a tenth of the requests
delayed. Each safeguard was removed once:

| Removed | Failing test |
| --- | --- |
| The condition on the root | `TestTenantChurnWithLostMessagesAndTwoControllers` |
| Refusing a create in the batch that frees the name | The same |
| The epoch check | `TestDeposedControllerCannotCommit` |
| Storing `tenant_exists` | `TestRepeatsReturnTheFirstResult` |
| Committing above the fences | `TestDeletionCommitsAboveEveryFence` |
| Requiring every fence | `TestInterruptedDeletionKeepsTheNameAndResumes` |
