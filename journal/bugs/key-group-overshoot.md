# A key group could exceed its size limit

**Found by** the developers, as a consequence of [the design](../decisions/atomic-batches.md#the-size-limit).

**Symptom.** Puts of 3 MiB grow a group beyond 32 MiB before one gets `limit_exceeded`. No data is lost.

**Cause.** The leader refuses puts only after a background measurement has found the group above the limit. So the put that crosses the limit always succeeds,
and so do those until the next sample and during its scan. A new leader has no measurements.

**Tests.** `TestKeyGroupStaysWithinItsSizeLimit` and `TestFullGroupStaysFullAcrossLeadersSplitsAndMerges`.

## An attempt that was reverted

Commit `c06b631` made the leader know the size before it proposed a put, with no new format or message. Commit `d40ff56` reverted it.

- A group of up to 32 versions was scanned in each put. The bytes of all pending proposals were added, which gave an upper bound.
- Any other group, or one whose bound was above the limit, was scanned once in each leadership, at most 1,024 versions in each cycle of the worker. Its writes waited meanwhile.
  The leader then kept the exact size, and read the previous size of each key that was written.

The limit held. On three processes, 256 writers filled one group while each node was killed in turn. It ended with 104,857 keys, exactly what fits, in three runs, and with 111,682 under the sampled limit.

But [writes to groups stalled](group-writes-stall-after-leader-change.md) for 3 to 37 s after each change of leader, which is worse than the overshoot.
The check also cost throughput. Three alternating runs of 150,000 puts of 32 bytes, to one shard on three nodes of a busy machine:

| Groups | Puts a second, sampled | Exact | CPU of all nodes for each put, sampled | Exact |
| --- | --- | --- | --- | --- |
| 15,000 | 34,900 to 43,100 | 23,200 to 25,600 | 32 to 35 µs | 52 to 56 µs |
| 100 | 39,600 to 53,800 | 33,700 to 40,400 | 32 to 36 µs | 44 to 55 µs |

These variants were rejected without being built:

| Variant | Why |
| --- | --- |
| Admit a bounded number of bytes during the scan | The group may be full already, so each new leader could exceed the limit again. Writes above the bound would still wait |
| Finish the oldest scan first | That halves the mean wait. The last group still waits for all scans |
| Skip ranges of deleted keys | It does nothing for many groups of live keys |
| The scan on a read task | Those tasks are paced and shared with exports, so puts would wait behind background work |
| The whole scan in the put | Tombstones make it unbounded, and it would stop the worker's other shards |

## The fix

A new leader must know the sizes without a scan, but only those of the groups that are near the limit, and a shard has few of those.

- The sample finds the groups with half of the limit. Its scan now reads at the sampled write's timestamp, and the leader adds the exact growth of later writes.
- For such a group, each write reads the previous size of its keys, and its entry carries the new size into the shard's state. That follows snapshots, splits and merges.
- From a sample until its measurement ends, a group grows by at most a quarter of the limit. Further puts get `unavailable` and are repeated.
- A write that does not enlarge its group is always accepted.

A stored counter for every group was rejected without being built: each put would read its previous value, which had cost up to a third of the throughput above.

**Cost.** The bound is statistical: 8 MiB pass without a sample with a probability of e^-32. Throughput was not measured; small groups read nothing more, except between a sample and its measurement.

**Left.** A group whose size is not in the state can still pass the limit by up to about 8 MiB, until it is measured. That concerns a cluster before version 4 after a change of leader,
a group that was already large at the upgrade, and a leader that changes during each measurement of a group.
