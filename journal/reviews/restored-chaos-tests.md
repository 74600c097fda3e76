# The chaos tests that were made easier, and the checks that `chaos` lacked

An independent model listed the tests that had been loosened after failures. All runs below shared their machine, at a load average of 45 to 85 on 32 cores.

## What was loosened

| Commit | Change | Outcome |
| --- | --- | --- |
| `c2671871` | The short run repeated a transfer or a split after its recovery | Reverted: both must complete between the faults. As before that commit, a run with all faults may repeat a merge up to five times |
| `7e392cfd` | Two tests got eight cores under the race detector | Reverted |
| `8ae8edcd` | The test of merges got 2 more minutes under the race detector | Reverted |
| `9c596b48` | Restores omitted the tenant with its own retention | Reverted. The failure did not recur, so its cause remains unknown: 21 runs that restored only that tenant passed, and so did the restores and the comparison of the replicas in every other run |
| `36f389f7` | `TestBackupSeeds` paused the balancing before its final checks | It now does so only in the seeds with a split size of 8 KiB. That is below the meter's tolerance of 256 KiB, and a node refuses less than 1 MiB. 120 seeds passed |
| `ca24137a` | A token could expire 1 s early instead of 1 ms | Restored. The test has one node, so no clock bound applies. By reading, its put could be stamped with the clock of a cycle that began before the refusal, so it now compares a second put. 24 runs passed, twelve at a time on two cores |

## Why few transfers and merges completed

`chaos` now logs the cause of each attempt without an effect. In the short run, some node is faulty from the third second on.

- **Transfers.** An attempt drew one shard and one follower blindly, and the leader rightly refused a follower that was down, cut off or behind. On two cores with the detector, a round trip takes 130 to 350 ms,
  and an attempt needed five within 2 s. Splits had the same two problems. No log showed a fault of the product.
- **Merges.** The fixed deadline of 2 s [is gone](../bugs/merges-abort-with-slow-flushes.md), but `chaos` still waited only 3 s for a merge, and counted one that took longer as having no effect.
- **A weakness remains in the product.** The frozen shard waits for a flush of each node's whole memtable, which took 0.2 to 8.3 s on starved nodes. The timeout follows the fastest node,
  so a merge aborted without any fault when one node took 0.2 s and another 3 s. That is [the price](../bugs/merges-abort-with-slow-flushes.md) of not blocking the shard for one hung disk.
  An aborted merge leaves its nodes flushed, so a prompt repeat tends to complete. A flush before the freeze would shorten the outage and avoid most aborts. It needs a message from the followers, and was not tried.

An attempt now uses cached routes, draws again after a refusal, and waits for a merge's outcome. Splits and merges have a lane each.
These counts are from two cores with the detector:

| Harness | Test | Runs | Transfers | Splits | Merges |
| --- | --- | --- | --- | --- | --- |
| Only reverted | Short run | 4 | 1 to 5 | 1 to 3 | 0 to 2 |
| Only reverted | Merges | 2 | 9 | 4 to 6 | 1 to 2 |
| New draws, but an aborted merge is not repeated at once | Merges | 7 | 7 to 14 | 7 to 13 | 0 to 5; one run failed |
| Final | Merges | 11 | 5 to 15 | 4 to 15 | 1 to 5 |
| Final | Short run | 12 | 2 to 6 | 2 to 7 | 1 to 4, with the repeat after the recovery |

A run fails if under 20% of its operations succeed, and the nodes need about two whole cores for that under the detector.
The twelve final short runs all passed, with 28 to 59%. The earlier harness had 50 to 66%, so the added faults cost some of that margin.
Eight other runs failed for lack of successes or of samples. Seven of them shared their two cores with further clusters, and all preceded the rule that a burst's caller stops at a node that is down.

## New checks

`verify` already rejected a visible refused write, a write with two versions, and a counter that its additions do not explain. But nothing in `chaos` provoked those,
and one overwrite with an unknown outcome exempts a counter. The counters of the new additions over gRPC get no other write.

Progress is checked under one lasting outage after the schedule, because overlapping faults permit no bound. The bound is 2 minutes.
Without the detector, the transaction, the expiry and the watch took up to 7 s together, the quotas 10 s and the repair 22 s, of which 4 s precede the steps and 10 s are the repair delay.
The worst were 14, 45 and 56 s, with the detector and several clusters on two cores. The repair omits the catalog, which is on all five nodes.

| Mutant | Failing check |
| --- | --- |
| A first attempt never looks for its retry | `delay-requests` and `duplicate-requests`: 1,547 violations of `durability` |
| A write below the watermark is accepted | The same faults: 26 violations |
| The response to a write needs memory, as in cluster version 4 | `burst-requests` with `--memory 64MiB`: counters with refused additions. It survived 1,000 single calls, so the callers now repeat for a second |
| No transaction across shards begins while a replica is down | `progress`. It survived while the transaction began before the others had noticed the outage, so the steps now wait 4 s |
| No key expires while a replica is down | `progress` |
| No watch is answered while a replica is down | `progress` |
| A stalled node is never replaced | `progress` |
| A full tenant is not refused | `progress` |
| Written bytes are not limited | `progress` |
| An empty tenant counts as full | `exact-reads`: no quota explains the refusal |

`TestQuotaRules` has seven corrupted histories. No mutant is part of CI.

## Not covered

- `verify` rejects only a refusal below half of the quota. It does not bound the excess, because no bound is promised during faults.
- Late requests are puts and transactions over the batched protocol, and additions over gRPC. HTTP, atomic batches and changes of the catalog get none.
- The lasting outage is a kill, a pause, a partition or a stall. No progress of repairs, expiries or watches is required beside a slow or half-connected node.
