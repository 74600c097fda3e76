# An overloaded shard could not split

## Problem

On 60 machines the largest tenant alone refused up to 0.87% of its requests, while about ten nodes led almost nothing. One machine had a p99 of 2.7 to 4 s for minutes. No logs were kept.

## Reproduction

Twelve nodes shared two cores, with data on tmpfs. A separate process stopped each node while it was above its share of a core, which was 0.10, 0.15 or 0.20, and a patch gave the node that share as its core count.
The load was `workload parcel --tenants 1 --keys 8000 --value-bytes 12000 --value-sigma 0.3 --insert-fraction 0.0084 --delete-fraction 0.0084 --rate 4000 --concurrency 16000`, for 60 s straight after loading,
without billing, churn, audits and atomic batches, on 24 shards with a retention of 20 s. In layout 1 the tenant starts on nodes with 0.10, 0.20 and 0.15 cores, and in layout 2 with 0.15, 0.15 and 0.20.

With values of 1 KiB at 5,000 a second nothing was refused: saturated nodes batch more, and so serve more. Large values remove that slack.
The result has the symptoms of the 60 machines: one node with a write p99 of 4.2 s for the whole run, and most others under half utilized. It is much harsher, with 30 to 45% refused.
These nodes are about ten times slower than real ones with the same queue limit, and a hot shard has ten times the bytes for each request. That the 60 machines failed for the same causes is therefore likely, and not shown.

## Causes, from the controller's log

1. **A split waited behind the writes of its shard.** The queue held 4 s of them, and the request timed out after 1 s. One shard's split failed eleven times in a row, and nothing else was tried for it. Changes of replicas, and so repairs, waited in the same queue.
2. **A pass waited for its slowest action,** so a saturated leader had to answer within 1 s and also slowed the planning of all other shards.
3. **A shard could not split while it moved.** It began a move at 300 requests a second, and then got 3,200. Its saturated leader needed 44 to 54 s for one of the three copies.

The model had none of these: its actions always succeeded, its copies took no CPU time, and its nodes were equal.

## Model

`TestRecentKeysAreRelievedOnUnequalNodes` has nodes that differ twofold, in 24 arrangements, and a saturated node copies at 15% of the speed. For the first row, a node that refused requests also lost all splits and changes of replicas.

| Planner | Refused in the first 30 s | In the next 30 s | Arrangements that still refuse |
| --- | --- | --- | --- |
| Before, with cause 1 | 65% | 64% | 24 |
| Before, without cause 1 | 15.2% | 2.4% | 8 |
| Refused requests count in a shard's rate. Not kept | 19.4% | 6.6% | 12 |
| A saturated shard moves without waiting for its size. Not kept | 30.2% | 20.8% | 17 |
| A split between two steps of a move | 15.2% | 0.06% | 9 |
| A split also removes the learner (chosen) | 14.3% | 0.02% | 1 |
| That, and a shard that is refused requests moves without waiting. Not kept | 20.1% | 0.13% | 5 |

Moving earlier loses because large shards start their slow copies before they have split. It also raised the copies of the jumping range from 122% of the written bytes to 319%.
On real processes the chosen rule at first removed a learner and added it again without a split. The likely cause is that the idle learner counted in the shard's mean utilization; it no longer does.
The model then refuses 0.04%. The drifting range of 600 nodes went from 0.0008% refused and 7% copied to 0.0001% and 3%, and the jumping range from 146 shards to 202, with an overload of 7.4 s in place of 7.0.

## Real processes

Each cell is one run: the failed share of the last 30 s, to 0.01%. The first two rows alternated. Other work shared the cores, and a run tends either to recover or to stay overloaded.

| Build | Layout 1 | Layout 2 |
| --- | --- | --- |
| Before | 45%, 29%, 38% | 0, 0 |
| All three fixes | 0, 0, 0 | 0, 0 |
| Before, in other runs | 40%, 0 | 0 |
| Only descriptor changes go first | 36%, by cause 3 | |
| Only a timeout of 5 s, beside later passes | 0 | |
| Only the split during a move | 48% | |
| All but the timeout | 34% | |
| All but going first | 30% | |

The first runs, on an earlier build, counted only the whole minute: 39% and 14% failed in layout 1, and 27% and 12% in layout 2.
Single runs cannot rank the three fixes. With all three, the first 30 s still failed by up to 25% in a period of 10 s, and the p99 afterwards was 77 to 221 ms. Splits and transfers had not ended after 60 s.
With `--insert-fraction 0.07`, the hot range is replaced every 11 s, over 20 times faster than on 600 machines. One run before the fixes failed 16%, and one with them, but without the correction for learners, 42%. That load is not solved.

## Design for the rest, not built

[Later runs with logs](placement-by-capacity.md) found another cause on the 60 machines, and balancing by capacity lost there.

**Capacity.** Requests divided by CPU time do not measure it. In one report a node with 0.10 cores led 1,500 requests a second and one with 0.15 led 450, both saturated, because a longer queue makes larger batches.
Once the load has spread, the order is right: with equal rates, slow nodes were at 100% and fast ones at 55 to 75%. So use feedback in place of an estimate. Give each node an offset to its leader rate that rises
while its utilization exceeds that of its shards' other nodes, and decays otherwise. Transfers, splits and moves already balance that sum. Room for a zone's loss is then a limit on the same sum, with the leaderships that the node would inherit.

**Refused requests.** The Go client refuses about eight ninths of the excess itself, so a node cannot count it, and the model loses even with the whole count. Use refusals only to raise that offset.

**Spreading a growing tenant.** This should gain the most, because a copy that takes a second from an idle node took a minute from a saturated one. When a shard splits for size, or its last part has the new keys,
move the new half to the replica set with the most room, if its own set has more than its share of that tenant's requests. Copy it from the least utilized voter instead of the leader.

**One step for a replica set.** Add all three learners at once, and let the first that has the snapshot send it to the others. That needs descriptors with several learners, and so a cluster version.

**Splitting ahead.** The leader's samples give the newest key and its speed. A cut at the key that is expected in a minute makes an empty shard, which moves without a copy. It is only a guess for arbitrary encodings, but a wrong one costs a shard that later merges.
