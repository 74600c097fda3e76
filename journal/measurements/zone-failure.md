# A zone's loss and return under load

**Goal.** At 65% of peak, a zone is down for 60 s and returns. 99.99% of the requests succeed outside the first second, and latency is normal within 60 s of the return.
One earlier run, by a script that checked no answer, failed 28% of the requests a minute after the return. It preceded the [log retention](../decisions/log-retention.md), the [brake on optional moves](../decisions/move-operator.md) and the fetches outside the worker.

**The goal for latency was met, and that for success was missed: 99.12%.**

**Method.** `bench zone-failure --load-processes 3`: six one-core nodes, 40 shards, and `kv` with 480,000 keys. Up to three such rigs shared an otherwise idle machine of 32 virtual cores, ten each. Each row is one run. No answer was wrong.

## Which peak

The first version took the best of three closed loops, as `overload` does. With 18,432 clients that was 290,000 and 302,000 a second, and 65% of it overloaded the cluster **before** the fault, which refused a tenth of the requests.
The open loop served 170,000 to 180,000, as did the closed loop with 2,048 clients, which the earlier script had used too. The benchmark now takes that one.
Why more clients measure more was not traced. They were refused at times, and ran in longer batches.

## Runs

| Rate | Data on | Success | Median p99 of a second: before; without the zone | Caught up after | Snapshots | Slow nodes |
| --- | --- | --- | --- | --- | --- | --- |
| 196,500 | Disk | 91.2% | 614; 516 ms | Over 70 s | 30, of 2.3 GB | 0 |
| 188,600 | tmpfs | 90.3% | 713; 590 ms | Over 70 s | 32, of 2.2 GB | 0 |
| 97,500 | tmpfs | 99.915% | 543; 23 ms | 21 s | 42, of 1.3 GB | 0 |
| **125,170, which is 65% of the measured peak** | Disk | **99.12%** | 80; 38 ms | 53 s | 48, of 1.9 GB | 0 |
| 97,500 | Disk | 99.85% | 1,466; 30 ms | 22 s | 29, of 0.9 GB | 2 |

The last two rows have the change of finding 1, and started no repair. The virtual cores waited for 124 s in all during their 260 s, and hardly at all in the first three runs.

At 125,170 nothing failed while the zone was down, and latency was normal 40 s after the return. All 142,317 failures were refusals: 83% in seconds 4 to 7 after the return, when the copies began,
and the rest in seconds 35 to 38, when the first returning node got leaderships at a read amplification of 12. The second run at 97,500 refused requests before the fault too, so its latencies say little.

In the first run at 97,500 all 10,687 failures were refusals in seconds 4 to 9 of the outage, and none followed the return. During the catch-up, each second's p99 was 15 to 96 ms.
The p99 also rose to about 1.5 s for a few seconds at a time, before, during and after the outage. Its cause was not traced.

## Findings

1. **The first node of a returning zone received the other's replicas.** The outage equals `--repair-delay`, so a node that reported a moment after its neighbour was dead while that one was live.
   In both overloaded runs the controller started 14 or more repairs onto the node that was catching up. One run cancelled them after 6 s. In the other, that node installed 34 snapshots for its 20 shards, and its neighbour idled.
   Any longer outage has the same race. A dead node now counts as silent for a quarter of the repair delay after another node of its zone has ended a silence of at least half of it.
   Waiting for any target that is catching up was rejected, because one that never catches up would block the repair. Without the least silence, a node that keeps crashing would.
2. **At these rates the log does not last for 60 s.** At 97,500 a second a node logs about 17 MB a second, and reaches the limit of 1 GiB just before the return, so every shard needs a snapshot.
   That is the cheaper way here: the snapshots were 1.3 GB, and the two logs would have been 2 GB. The limit was left alone.
3. **No leader took itself for slow.** The earlier run had 15 such handovers. One returning node did twice, while it led nothing.
4. **Open: an overloaded cluster does not use its returning nodes.** In the two overloaded runs those were partly idle and led nothing for 70 s, while the others refused requests.
   A node gets no leadership until all its shards are current, and the saturated leaders sent too slowly for that. Offering it the shards that are current, if their leader refuses requests, was not tried.
5. **Open: only the receiver paces a copy, by its own requests.** A returning node has none, so the senders, which are at 99% of their cores, copy at full speed.
   That fits the refusals at the start of the catch-up. Applying the receiver's rule to the sender's requests, and to the fetches from the log, is the next thing to try.
6. **Open: leaderships return before the compactions have finished.** The snapshots leave a read amplification of 12 to 17, and both later runs refused requests while it fell.

Findings 4 to 6 were [traced and addressed later](../decisions/recovery-under-load.md).

## At cluster version 5

The default benchmark alternated between `4d6a9338` and `22a0a789` on a quiet machine. Each run offers 65% of its own peak. All failures were `overloaded`.

| | `4d6a9338` | `22a0a789` |
| --- | --- | --- |
| Offered, thousands a second | 156, 187, 213 | 199, 209, 191 |
| Success, % | 100, 99.72, 95.88 | 100, 99.88, 100 |
| Raft snapshots, for 40 shards | 38, 36, 24 | 47, 44, 52 |
| Handovers | 105, 85, 53 | 49, 59, 59 |
| Time that the virtual CPUs waited for the host, s | 1.1, 0.5, 0.7 | 0.8, 0.4, 0.6 |

**In no run had the zone caught up, or was latency normal, 70 s after its return.** The goal is 20 s. The new build sends more snapshots than there are shards, so some are repeated or follow splits and moves. That was not traced.
The two remaining zones are nearly saturated at these rates, so a leader has no idle follower to send for it.

## One node

`bench node-failure --cores-per-node 1 --peak 150000 --load-processes 3` offers 105,000 a second, which is 70% of that figure and 55% of the peak above. In one run no request failed, and the repair took 31 s.
The p99 over all shards was 373 ms for reads and 377 ms for writes. Probes of the shards that the node did not lead had 24 and 43 ms.
