# Review of merges, cleanup and copied disks

## The problem

The [review of splits](split-review.md) found four bugs that 300,000 random seeds had missed. Each depended on state that one node had in
memory only, or had skipped by a snapshot. Merges, cleanup and rolled-back disks had not been read that way.

## Method

Read each place that clears keys, trusts a local replica of another shard, or trusts a descriptor. Ask what an outdated one would do
there, and what a crash would leave. Script each suspicion.

Below, L and R are the left and the right shard of a merge. C is a node that lags, and X one whose data directory is a file copy.

## Findings

Each scenario failed in 6 of 6 seeds before its fix.

| Effect | Sequence | Fix |
| --- | --- | --- |
| **Acknowledged writes are lost** | L absorbs R and splits again. C starts to install a snapshot of L, whose claim has the new generation at once. R seems no longer needed, and is destroyed with its keys. C loses power before the installation ends. Another leader sends it the merge and the split, so its right half is empty | 36670a7: a reserved claim keeps R |
| **Acknowledged writes are lost** | L absorbs R and splits at the same key. C skips both by a snapshot, keeps its sealed R, and leads L. A merge request from an outdated directory names R. L absorbs it again, and displaces the new right half | 14612df: a seal counts only for the lock that it answered |
| **An acknowledged write is lost** | D replaces a voter, and X has not flushed that when it is copied. Only D and X log a write. D stops, and X is restored. The two voters that its engine lists vouch for it | f1e9cb6: apply the log before asking |
| A read below the watermark is answered, with the exact value | A follower has not applied a split, so a snapshot of a tenant in the other half lowers its bound on the watermark | 14612df: bound it by the read's tenant |

In a variant of the first, the new right half's snapshot arrived before the split. The split then reset that replica below its log, and
the node took its intact disk for a rolled-back one. A second path to that state, a destruction that was queued before the
reservation, was found by reading (`TestSealedReplicaOutlastsItsClaim`).

The random seeds were unlikely to reach the first. An installation took no virtual time, whereas a real one waits for a flush.

## Two losses through a file copy

Both were scripted, and failed in 6 of 6 seeds. Both need a voter that has heard nothing from X since the copy, while every witness is unreachable.

- X is partitioned and copied. D replaces a voter, and only D talks to X. D and X log a write, D stops, and X is restored. The voters that X lists vouch for it.
- X is copied, and then becomes a voter of a shard. After the restore it has nothing to wait for. The lagging voter sends it a snapshot, and gets its vote.

| Option | Result |
| --- | --- |
| A vote request carries the generation, and a copy ignores higher ones until it has followed a leader | About 10 lines. It fixed the first in 6 of 6 seeds, and the second in none. Two lagging copies could block each other |
| Treat every copy as an empty disk (not built) | Complete, but moving a directory or changing its owner would rebuild the node, and doing that to two nodes would stop their shards |
| State the limit (chosen at first) | A copy cannot know its later witnesses. The guarantees had claimed that it waits for all voters |
| A peer names the further witnesses in its heartbeat (not built) | A Raft message can overtake the heartbeat that reports a new member |
| Every node of the cluster vouches (not built) | It needs the catalog, which is down when all nodes are copies, and a connection to each of 600 nodes |
| The copy lists its vouchers, and each replica compares them with its own members (chosen) | It fixes both in 6 of 6 seeds. The replica that would count the vote knows the members that the copy lacks |

The hard part was the end of the suspicion. A copy cannot list the shards that it has joined since, so it stays marked for good. Every member added later
would then have to vouch too. Remembering one positive verdict instead is wrong with five voters: a lagging replica could catch up on a
member who is a witness, and keep its verdict.

The first version (72707f3) exempted a replica whose applied stamp was later than the restore, by the clock of the copy or of a voucher. An independent review scripted five faults in it.

| Effect | Cause | Now |
| --- | --- | --- |
| **A lost write** | The copy first ran alone with a slow clock, and restarted | A leader names the restore in an entry, and that exempts the replicas that apply it |
| **A lost write** | All clocks had once been ahead, so old stamps looked new | The same |
| No writes | A copy led and added a dead learner. Its followers ignored it, but stayed bound | Only votes and acknowledgements are ignored |
| No writes | A lagging follower of a copy listed a former member | The same |
| No leader | All voters were copies, and a learner was down | A learner must vouch only while the log has an unapplied membership change |

A second review, of 93b21f4, scripted five more. All but the third and fourth were older than either version.

| Effect | Cause | Now |
| --- | --- | --- |
| **A lost write** | A leader is copied, sends an entry, syncs it, and loses its link. The follower has seen no later sequence number, and vouches | An election that counts a copy needs every voter's vote. Refusing to vouch after an unsynced entry would stop a cluster that was killed and then copied |
| **A stale read** | The copy is from when its node was the only voter, and all later voters are down | At first a documented limit. It is [now refused](../decisions/node-identity-and-discovery.md#copies) |
| No writes | All voters are copies, and a dead learner's removal is unapplied | Only an unapplied joint configuration makes a learner vouch |
| No leader | A leader logged a stopped node's earlier restore over its later one | Only live members are logged |
| A replica never wakes | A current copy waited for a voter that had been replaced meanwhile | The copy's own wait is removed. No scenario needed it any more |

That unanimity was first required of pre-votes (6c6ccd8). A third review broke it twice. A candidate can win its pre-vote before the write, and ask for votes after the restore.
And a pre-vote carries no floor, so a write could land below a read that the copy had served. It also found a harmless wait, which 92b3979 removed: a founder that restarted before `init`
counted as a copy, so its shards elected their first leader only with all founders running.

A replica that applies a merge now also checks that it holds the frozen right shard, because a copy can lose that flush and still be sent the entry.

Random seeds with unwitnessed copies found none of the lost writes, even with the checks removed. All came from reading.

## Suspicions that did not hold

These were settled by reading, unless a test is named.

| Suspicion | Why not |
| --- | --- |
| An absorb is replayed after R's destruction | The destruction flushes the engine, and with it the absorb |
| The startup takes a live shard for an absorbed one | An installation flushes first, and a claim is released only after a flush (`TestPowerLossRightAfterSnapshotOfAMergedShard`) |
| A node is two adjacent merges behind | Each seal needs its flush of the previous result |
| The leader's cache misses a write to keys that left and returned | Each split and merge changes the cache's owner (`TestLeaderCacheMissesNoWriteBetweenASplitAndAMerge`) |
| A fence that the left half keeps outside its span replaces a newer one | The right shard's fence overwrites it, and has at least its fields |
| A replay or an outdated garbage index resurrects a value | A crash keeps a prefix of all batches. A tombstone goes only with all older versions, whatever the index says |
| An outdated predecessor deletes a live version | It is always below a version at or below the watermark |
| A run of deleted keys hides a key after a snapshot or a destruction | An installation clears all runs, and a reader from before it cannot confirm a later proposal |
| A replica that is replaced or added again forgets its binding or floor | Both belong to the node's slot for the shard |
| A wiped voter stalls or splits a joint configuration | The entry that leaves it is on both majorities, and learners vote when asked |

## Seeds that aim at the steps of a merge

Commit d001ad6 added seeds that stop a node right after a step of a merge or replacement, change the shards again, and name obsolete
shards in requests. Commit ad66396 removed them. They found nothing in 2,000 seeds with 5,698 merges, on code that had all four bugs.
They also caught fewer removed rules than the mixed seeds, in a similar CPU time.

| Rule removed | Failures in 100 aimed seeds | In 400 mixed seeds | Scenario now |
| --- | --- | --- | --- |
| The seal waits for every replica | 1 | 13 | yes |
| A split passes on the watermark | 5 | 1 | yes |
| A sealed replica keeps its keys | 0 | 1 | yes |
| The newer of two overlapping states wins at startup | 0 | 0 | yes |
| A merge takes the higher watermark | 0 | 0 | yes |
| The engine is flushed before the seal | 0 | 0 | yes |
| A snapshot of a frozen replica replaces only its state | 0 | 0 | yes |
| A frozen follower answers no read | 0 | 0 | yes |

Random seeds say little about the merge protocol, and no model covers it.

## Latency in engine calls

Since 7dbfc03, a seed delays each awaited flush and ingestion by up to 1.5 s at each boundary, and can cut the power meanwhile.
2,400 mixed and 2,200 reshape seeds passed, 1,000 of the latter with extra pauses around a worker's update of its claims.
Scenarios can block those calls, which showed that four untested rules are needed.

| Rule removed | Result |
| --- | --- |
| The engine is flushed before the seal | After a power loss, L absorbs R before R has replayed 20 MiB of writes, and loses the rest |
| A snapshot of a frozen replica replaces only its state | The ingestion erases a write that L applied after the merge |
| A frozen follower answers no read | It reports a key as absent after L's snapshot has cleared it |
| A replica without a claim is kept | After a power loss, the node takes its intact disk for a rolled-back one |

With these four and the reservation rule all removed, only 2 of 800 mixed seeds and none of 400 reshape seeds failed. The scenarios remain the guard.
