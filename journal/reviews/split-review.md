# Review of the rules for a split's right half

## The problem

Seed 449198 lost acknowledged writes, after more than 200,000 clean seeds. Commits cda4d2b and 2400828 fixed that, and 104,000 further
seeds passed. That was weak evidence: a run of that size had already missed the bug twice, and no model covered splits.

## Method

Read the code against one invariant: from the commit of a split on, a majority durably holds the right half's keys, and can make a
shard of them without the other replicas. List every place that clears keys or refuses a snapshot, and script each suspicion.

Below, A leads, B acknowledges and C lags. The left half is L and the right half R.

## Findings

Commit 32d527a fixes all four. Each has a scenario in `internal/sim/skipped_split_test.go` that fails without the fix.

| Effect | Sequence | Fix |
| --- | --- | --- |
| **Acknowledged writes are lost** | B applies the split in its memtable, and acknowledges R's first entry, so L may replace B. B is killed and restarts with the unsplit L. The controller reports the removal before the replica has advanced, and B clears the whole span. A loses its disk | Apply committed entries before any destruction |
| Two shards are unavailable for good | R splits again, and B logs that without its commit. C skips the first split and receives only the newest shard. A loses its disk. B's R overlaps C's shard, so each node refuses the other's snapshot, and no leader can tell B of the commit | Split only when every member has state |
| L never splits again | C skips the split, R moves away from C, and C leads L. It handed over only for a membership change | One predicate for the wait and the handoff |
| L stays locked, without cleanup | L locks for R, and C, which has no replica of R, takes the lead. R aborts and moves away, so C finds neither a replica nor a tombstone | Hand over in that case too |

The first fix needs no sync of its own. B appends L's commit index to the node's log before it applies the split, so that record is
durable whenever an acknowledgement of R is. Flushing the engine before R opens would also work, but R would be unavailable during the flush.

For the second, the newest shard's state could name its parent's split entry, so that its snapshot proves the commit. That fails once the
shard has moved away from B and sends it nothing. The chosen rule has a cost: while a member is down, neither a new right half nor a
shard that has changed leaders can split, until that member returns or is replaced.

## Suspicions that did not hold

These were settled by reading, unless a scenario is named.

| Suspicion | Why not |
| --- | --- |
| A merge discards the memory of an unfinished split | Every replica flushes the freeze first, and so has applied the split or never logged it |
| A split during a membership change, or with a learner | Only a stable descriptor splits |
| A message creates an empty right half | A replica exists only with state, and the unsplit left half's claim refuses the snapshot |
| More than 16 splits outrun the recorded list | Each earlier right half has committed, and a receiver now applies its committed entries first |
| B is added again, or L is merged away, while B is down | The first fix covers both; see the subtests of `TestRightHalfSurvivesRemovalOfAReplicaThatHasNotFlushedTheSplit` |
| Leaders without the right half hand over to each other without end | At most one of three replicas can have skipped a committed split. It was seen only with a safeguard removed, at 700 terms a minute |
| The right half stamps below a read of the left one | The leader holds requests from the proposal on, and a successor applies the entry before it serves |

## A simulation for these states

Simulated snapshots take milliseconds, so a node almost never had one half without the other. `Node.DropsSnapshot` now withholds chosen shards.
`RunReshapeSeed` keeps the random cluster and workload, and fixes the order of the faults: C is partitioned, shards change, B loses power
right after a descriptor is first applied, a random half of the snapshots arrive, and one disk is wiped.

The first version drew its changes from the general administrator, and passed 300 seeds on the code that had all four bugs. Only 92 of
those runs reached their crash. Aiming the last change and the crash at each other raised that to
240, and 3 of the 300 seeds failed, each with a right half that no node had.

| Rule removed from 32d527a | Failures in seeds 1 to 500 | First seed |
| --- | --- | --- |
| Apply a logged split before a snapshot (the bug of seed 449198) | 3 | 15 |
| Wait for the right half's first commit | 1 | 406 |
| Apply committed entries before a removal | 2 | 291 |
| Split only when every member has state | 2 | 395 |

With all rules, seeds 1 to 1,000 passed on 32d527a, and seeds 1,001 to 4,000 on b844edf. A seed takes about 0.7 CPU-seconds.
The 40 seeds of the default test run are too few to find these bugs; the scenarios guard them.

## The model

`model/split.pml` has two chained splits on three nodes, with snapshots, a replacement, a crash of each node and one lost disk. It passes in
609,335 states, and each of the four rules above has a mutant that fails. It was written after the findings, so it confirms them and found nothing new.
