# Placing replicas and leaders

[placement-cost-and-benefit.md](placement-cost-and-benefit.md) has replaced the rules for balancing that this file describes.

## Problem

Messages batch per node pair, so a node should share shards with few others. Each shard needs one replica in each zone, for any
number and size of zones. Tenant prefixes are bit-reversed IDs, so the first tenants lie at 1/2, 1/4, 3/4, ... of the key space.

## Bootstrap

Three layouts were computed for three equal zones. "Peers" is the highest count of any node, without the catalog. "Load" is the
busiest leader node over the mean, for 9,000 tenants with Zipf 1.0 in ID order. The random layout is one draw.

| Nodes, shards | Random in each zone: peers, load | Round robin over fixed triples | Adjacent shards on fixed triples (chosen) |
| --- | --- | --- | --- |
| 3, 48 | 2, 1.70 | 2, 1.70 | 2, 1.14 |
| 18, 120 | 12, 2.95 | 2, 2.57 | 2, 2.62 |
| 600, 4,000 | 66, 63.3 | 2, 62.4 | 2, 62.4 |

Rotating leaders gives one node all of the first tenants when the shard count is a multiple of three. The guess that adjacent
shards would also win on 18 nodes was wrong. There, and on 600, the first tenant dominates: it has 10% of the load in one shard,
which alone is 1.9 and 62 times the mean. Only splitting by load can fix that. Adjacent shards on the same nodes can also merge
without moving data.

The replicas are laid in one sequence, zone by zone, which is cut into three equal parts. This needs no case for unequal zones or
for more or fewer than three. Zones of 334, 333 and 333 nodes give at most 4 peers.

The cost of two peers is that a failed node's leaders all move to those two.

## Repair

One node of 60 died, with 200 of 4,000 shards:

| Choice of target within the zone | Most peers afterwards | Replicas per node |
| --- | --- | --- |
| Fewest replicas | 20 | 210 to 211 |
| The same, but an existing peer may have an eighth of the mean more (chosen) | 9 | 200 to 226 |

- A shard waits if its best target is at the rate limit. Taking the next best would scatter a wiped node's shards, which should
  all return to its successor. It also waits up to 5 s for a target's first report. Without that, on six real nodes, a pass
  between the successor's join and its report gave 16 of 33 replicas to the zone's other node, which then had 49.
- A dead node's replica moves within its zone, or to a zone that the shard does not use. With three zones, a lost zone causes no move.
- Silence is counted in planning passes, so a paused controller does not find every node dead when it resumes. The count first
  started again with each controller, so a catalog leader had to last for the whole repair delay. It is now stored while it grows.
- Disk tokens have no order. The join of a wiped disk and the delayed join of the disk before it look the same, so a join retires
  the node at its address only after that node has been silent for 3 s.

## Balancing

The planner was tuned on a model with 9,000 Zipf tenants in which every action completes before the next pass
(`go test -v -run 'Zipf|NewNode' ./internal/controller`).

Leader transfers cannot take load out of a triple, so replicas must move too. Moving one replica gives its new node two more peers.
The planner therefore also considers moving all three to nodes that already share shards, and divides a move's gain by one plus four
times the pairs that it adds. That copies up to three times the data, and leaves 600 nodes with at most 6 peers after 1,703 splits.

Separate balancers for size and load could undo each other. Instead, each move must lower one sum of squares over both. A replica's
load is a third of its shard's, whoever leads, so transfers cannot cause moves. A shard moves only if it is under three quarters of
the difference between the nodes, so noise cannot send it back.

| Version | 18 + 3 nodes: replicas off the mean | 600 nodes: leader load off the mean, passes | Peers of one new node among 18, 600 |
| --- | --- | --- | --- |
| Only the highest node gives to the lowest | 20% | 19%, 74 | 12, 16 |
| Four partners, the peers' other partners, and half the weight on load | 12% | 16%, 71 | 8, 12 |
| A three-replica move counts once against the limits; narrower band for replica load | 12% | 16%, 45 | 8, 12 |
| Two leaders can be exchanged | 11% | 9%, 45 | 8, 12 |
| Splits start at 12% above the mean, not 8% (chosen) | 9% | 11%, 50 | 8, 12 |

- The guess that a narrower band for replicas would fix the leaders was wrong. With about ten shards a node, no single transfer
  was small enough, and an exchange was.
- With splits starting at 8%, noise alone caused 45 splits in 30 passes on 600 nodes. At 12% it causes 2. It still causes 66
  replica changes and 324 transfers, about one transfer a minute for each node. The model has no cooldown.
- One new node among 600 misses the aim of 8 peers. It needs 18 replicas, and each donor can spare only two within the band.
- A quiet cluster balances leader counts instead. A blended weight was rejected without a trial: the count term would distort the
  load by more than the band. The two rules use different thresholds, so that neither undoes the other.

## Splits by load

The split key is chosen from the older half of 256 sampled keys, must divide the newer half, and must still do so 1.5 s later.
Strictly increasing keys and one hot key never pass. `parcel` does, because its window of recent keys moves slowly: a split helps
for tens of seconds, and then the right half is hot again. So a shard whose other half has gone cold waits before it splits again.

Three runs on 18 real nodes with 120 shards at 18,000 operations a second, on a machine with a load average over 30. No request
failed, and `verify` passed. Latencies missed the limits on that machine and were not compared.

| Run | Busiest leader over the mean: first, after 24 s, worst later | Splits |
| --- | --- | --- |
| Splits at 8%, wait of 60 s | 1.96, 1.06, 1.11 | 18 in 60 s |
| Splits at 12%, wait of 60 s | 1.94, 1.06, 1.31 and rising | 10 in 60 s |
| Splits at 12%, wait of 15 s (chosen) | 1.81, 1.09, 1.21 in one sample | 14 in 90 s |

In the second run one shard grew from 700 to 1,325 requests a second without splitting. The long wait is the likely cause: with
15 s that did not recur.

## Merges

Counting shards would not keep the initial count: two controllers, or one with a stale directory, could both merge the last spare
shard. A merge removes the right shard, so the rule is that it is never one of the bootstrap plan's. That needs no count, and
keeps the even initial boundaries for later load.

## Cost

For 1,000 nodes and 40,000 shards, on a shared AMD EPYC machine, one run of `go test -bench . -cpu 2 ./internal/controller`:

| Work | Time |
| --- | --- |
| A planning pass: healthy, one node dead, half of a zone dead, a zone dead, uneven load | 53, 66, 40, 39, 83 ms |
| Decoding and applying one complete report from every node | 50 ms |

Reports list only the shards that changed, and planning drops to one pass in 5 s while nothing does. With 4,000 idle shards on 3 nodes
a 40 s profile put 0.38% of a core in this package on the controller's node, and 0.23% and 0.28% on the others.

A new controller used to send the whole directory to every node: 40 million routes at 100,000 a second. Each node now keeps the
catalog timestamp up to which it has every stored descriptor, and gets only later ones. A leader is sent again only if no earlier
controller acknowledged its term. A hint that is lost in the takeover costs one redirect.

## Sixty real nodes

`bench/run.sh scale` at 40,000 operations a second, with three nodes joining and three leaving. After 65 s the largest deviations were 26% for replicas and
130% for leader load; after 170 s, 11% and 91%. Waiting longer does not help the second figure. In a third run, 55 of the 60 nodes were within 15% of the
mean of 677 requests a second, and the worst had 1,514, of which 1,281 went to one shard of 1.9 MiB: the newest keys of the largest tenant.

A split of that shard helps only until the window of recent keys has moved past the split key, and splitting again each time is the storm that the
sampler exists to prevent. Hashing keys within a tenant would spread the load, and would give up ordered scans. Neither was adopted.
