# Deterministic simulation

## The problem

Tests on real processes reach a few hundred fault combinations an hour, and cannot repeat one. The dangerous bugs need
two or three faults within milliseconds of a protocol step. `internal/sim` runs the production node (`node/core` and
everything below it, Pebble included) in virtual time, so that one seed is one run.

## Decisions

**Coroutines, not a state-machine rewrite.** The production code blocks through `task.Runtime`. The simulator runs each task
as an `iter.Pull` coroutine, and reuses coroutines. Every wake-up is an event with a random latency, which is what reorders
tasks and lets a fault land between any two steps. A task also yields at one send in ten, which is in the middle of a worker's cycle.

**Contexts are polled.** The code uses the standard `context.WithCancel`, and `context.AfterFunc` would report a cancellation on
another goroutine. So after each step the scheduler polls the contexts that the process's tasks are blocked on. That is 1.6% of
the CPU time, and the production code needed no change.

**A file system of its own.** `vfs.NewCrashableMem` was the plan. Its `CrashClone` draws random numbers in map order, so a partial
loss is not repeatable. It also makes whatever survives durable, so it cannot model a kill that a power loss follows. The replacement keeps an
undo list per file, and loses 512-byte sectors by draws that depend only on the seed and the file's name.

**A killed process shuts down in order, detached.** Unwinding its coroutines would leak Pebble's goroutines and memory, and a
failing file system makes Pebble panic on a goroutine of its own. The next process gets a fork of the disk. The old one keeps
the original, reaches nobody, and closes. A test checks that runs leak no goroutine and no heap.

**Swarm testing.** Each seed draws its cluster, its latencies and a subset of the operations, administrative changes and
faults. Four faults in ten are aimed at the moments after an administrator's request. A disk is wiped or rolled back only when the previous
loss is repaired, and rolled back only if every other node has durably witnessed a later state.

**White-box invariants.** The history alone is too blunt for the timestamp rules, because it needs the same key on both sides
of a window of about 100 ms. So each response is also checked against the whole cluster: a majority's durable `max_granted` covers
its timestamp (T2), a write is above everything that its shard has answered (T4), and no later term had a leader when a current read arrived (T8).

## How sensitive it is

Each row removes one safeguard and counts the failures among 200 seeds, as the workload was before its warm-up was added.

| Removed | Seeds | Removed | Seeds |
| --- | --- | --- | --- |
| Truncation limit | 162 | Skew check | 14 |
| Deduplication | 158 | Floor above the old ceiling | 13 (3 from the history alone) |
| Wait for pending writes | 139 | Rollback detection | at least 10 |
| Session timestamp | 113 | Grant only what is durable | 9 |
| Tenant fence | 72 | High-water mark in a merge | 9 |
| Ceiling check on reads | 63 | Lease expiry | 1 (0 from the history alone) |
| Sync before the acknowledgement | at least 51 | Floor in a vote; no vote while bound | 0 each |
| High-water mark in a split | 30 | No vote after a restart; flush of a freeze | 0 each |

"At least": the mutant made Raft retransmit without end in some seed, and the run was stopped. The zeros are safeguards that
another one covers in all but a narrow window. They need directed scenarios, which `RunScript` is for.

## Cost

A run has about 40,000 events. The profile is flat: Pebble's iterators, flushes and opens are about a third, and no function is above 4%.
A seed took 0.21 CPU-seconds on a busy machine. When leaders began to act on a safe point 3 s late, 6 s of faults no longer
overlapped any cleanup. A warm-up of 3 s restored that, at 0.29 CPU-seconds a seed.

## Bugs found

Each has a test that fails without its fix. `regression_test.go` holds most of them, and names the others beside their seeds.

| Rate | Bug | Fix |
| --- | --- | --- |
| 14 in 16 | The first sweep after a split refused its own rescan record, and stopped every replica's node. | Accept a span bound as the record's start. |
| 6% | A wiped node that restarted before it had joined looked like a copied disk for its whole run. Its learners waited for the dead voter that they were to replace. | Stop waiting once the replicas found on the disk are awake. |
| 0.4% | A replica whose shard was moved away and then merged while its node was down stayed for ever. | The controller also returns a descriptor that supersedes it. |
| 1 in 7,500 | `cluster check` reported a false mismatch: followers applied a tenant's purge before a leader with a slow disk did. | Checksums leave out fenced tenants. |
| 1 in 15,000 | The heartbeats that queued up during a pause counted as many round trips of seconds. The ceiling, and the next leader's timestamps, were 3 s ahead. | Samples with the same echo count once. A cap on the request was tried first, but a grant must outlast a round trip that really is slow. |
| 1 in 9,000 | **A witnessed rollback went undetected.** A node that started in isolation kept syncing until its sequence number passed the remembered one, and its next start looked current. | Compare the lineage of runs, not only the number. |
| long run | A shard stayed without a leader after the leader of a replacement was lost. Only the departing replica knew the commit index, and its longer log refused the vote that the others needed. | Share the commit index during such an election. |
| long run | Two clocks stepped an hour ahead in turn, 2 ms apart. A stale measurement made the second look right, and one blocked read left a demand that moved the whole cluster an hour. | Keep no demand that the clock covers. |
| long run | A controller whose clock had just stepped an hour ahead gave a snapshot an expiry by that clock, which stopped cleanup for an hour. | Bound the expiry by the transaction's timestamp. |
| seed 48029 | A replica stayed in a merge, and nothing asked the controller about it. | The agent asks about such a replica. |
| seed 406670 | A crash between a learner's snapshot and the background write of the directory's fingerprint left the learner on a suspected copy, where it waited for the dead voter that it was to replace. | Accept a directory without replicas before it receives a snapshot. |
| seed 431459 | A route with an old span and a newer term displaced other cached routes, and requests for their keys timed out. | Clip such a route before it displaces any. |
| seed 449198 | **Acknowledged writes were lost.** A snapshot of a split's left half cleared the right half's keys on a replica that had acknowledged the split. The right half was then on one disk, which was lost. | See [splits and merges](splits-and-merges.md#the-right-half-on-one-disk). |

Two failures were errors in the checks. The checker expected a tenant's snapshot from before the tenant's creation to hold that tenant,
whereas it holds the one that had the name then. And the recovery check sent a put before the nodes had polled their free space.

## Long runs

| Commit | Seeds | Failed |
| --- | --- | --- |
| 6add22d | 104,000, of which two parts were cut short | about 12 |
| 98ae98e | 104,000 | 0 |
| cab0cf1 | 102,000 | 0 |
| 4825429 | 101,500 | 3 |
| 2400828 | 104,000 | 0 |

The data loss appeared only in the fourth run, after two clean ones. A clean run of this size bounds the rate of a bug, and no more.
The run of 2400828 was clean although that commit could still lose data. `RunReshapeSeed`, from the [review of splits](../reviews/split-review.md), finds that in a few hundred seeds.

## What it does not reach

- Engine calls never fail, because Pebble syncs on its own goroutines and under its mutexes. Time passes and power is cut
  just before and after a flush or an ingestion, but never inside one. There are no background compactions.
- Tasks interleave only where they block or send, so data races are left to the race detector.
- gRPC, TLS, the batching connection and the HTTP server are replaced by a model of their failures.
- No bit flips, decommissions, backups, tokens or rate limits.

## A step to a peer's former time

Seed 1001661, one of 100,000, stamped four current reads 2.4 s in the past; their values were right. With one node down, a peer's clock came back from -5 s, and
35 ms later the leader's own stepped to -4.6 s. That agreed with its last estimate of the peer, so it served until the next heartbeat. After a step beyond the
bound, only a heartbeat that arrives later can now confirm the clock.

## A false alarm: seed 1013768

With that fix (c22d418), 99,999 of 100,000 mixed seeds and all 10,000 seeds of splits and merges pass. Seed 1013768 fails the simulator's T4 check: a first attempt got a timestamp
one below an earlier answer of its shard. A client had received that same timestamp 7 ms before, for a put that began during the leader's pause and overlapped the higher one.
Both answers have the same request ID. The first attempt arrived after its retry, and was rightly answered with the retry's timestamp (T11). The check now compares with the
oldest attempt that may have taken effect. An independent review found it as strict: with three safeguards removed in turn, the same 11, 153 and 9 of 200 seeds fail before and after.

## Elections on slow disks

With syncs of 75 to 300 ms and 2% loss, a restarted cluster of 30 shards took 12 to 45 s to settle (median 24 of 12 seeds), and another seed over 62 s.
A campaign needs up to four syncs, but its timeout allowed only for the network. With four times the last sync's duration added, the same seeds take 6 to 11 s (median 8).
Without loss, six seeds had 80 to 120 elections instead of 260 to 602. When all disks are also file copies, whose elections are unanimous, 12 seeds take 11 to 21 s.

## Runs at b859855

From seed 2,000,000 on, 100,000 mixed seeds, 10,000 of splits and merges, and 3,000 each of moved disks and of unwitnessed copies pass. All 86 safeguard removals are caught.
