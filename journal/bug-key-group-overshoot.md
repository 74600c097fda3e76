# A key group could exceed its size limit

**Found by** the developers, as a consequence of [the design](atomic-batches.md#the-size-limit).

**Symptom.** Puts of 3 MiB grew a group beyond 32 MiB before one got `limit_exceeded`. No data was lost.

**Cause.** The leader refused puts only after a background measurement had found the group above the limit. So the put that crossed the limit always succeeded,
and so did those until the next sample and during its scan. A new leader had no measurements.

**Fix.** The leader knows the size before it proposes a put. No format or message changes.

- A group of up to 32 versions is scanned in each put. The bytes of all pending proposals are added, which gives an upper bound.
- Any other group, or one whose bound is above the limit, is scanned once, at most 1,024 versions in each cycle of the worker. Its writes wait meanwhile.
  The leader then keeps the exact size, and reads the previous size of each key that is written.

| Rejected | Why |
| --- | --- |
| A stored counter for each group | A new record, and a scan of each existing group after the upgrade |
| The scan on a read task | Those tasks are paced and shared with exports, so puts would wait behind background work |
| The whole scan in the put | Tombstones make it unbounded, and it would stop the worker's other shards |

**Tests.** `TestKeyGroupStaysWithinItsSizeLimit`, `TestGroupLimitIsExact` and `TestGroupLimitCountsPendingPutsToAnUnmeasuredGroup` fail without the fix.
On three processes, 256 writers filled one group while each node was killed in turn. It ended with 104,857 keys, exactly what fits, in three runs, and with 111,682 before the fix.

**Cost.** Only tenants with a group rule pay. Three alternating runs of 150,000 puts of 32 bytes, to one shard on three nodes of a busy machine:

| Groups | Puts a second before | After | CPU of all nodes for each put, before | After |
| --- | --- | --- | --- | --- |
| 15,000 | 34,900 to 43,100 | 23,200 to 25,600 | 32 to 35 µs | 52 to 56 µs |
| 100 | 39,600 to 53,800 | 33,700 to 40,400 | 32 to 36 µs | 44 to 55 µs |

After a change of leader, the first put to a group of 104,857 keys took 24 and 50 ms. Data that is not in memory was not measured.
