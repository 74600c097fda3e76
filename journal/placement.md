# Placing replicas and leaders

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
- Silence is counted in planning passes, so a paused controller does not find every node dead when it resumes. The count starts
  again with each controller, so repair of a dead node needs one catalog leader to last for the repair delay.
- Disk tokens have no order. The join of a wiped disk and the delayed join of the disk before it look the same, so a join retires
  the node at its address only after that node has been silent for 3 s.

## Leaders

A transfer goes to a node that leads at least two fewer shards. That lowers the sum of the squared counts, so it cannot
oscillate. Reports lag by a second, so the planner counts a transfer as done from the moment that it is sent.

## Cost

For 1,000 nodes and 40,000 shards, on a shared AMD EPYC machine, one run of `go test -bench . -cpu 2 ./internal/controller`:

| Work | Time |
| --- | --- |
| A planning pass: healthy, one node dead, half of a zone dead, a zone dead | 40, 41, 46, 42 ms |
| Decoding and applying one report from every node | 63 ms |

A new controller cannot know what each node's directory lacks, so it sends everything again. That is paged at 100,000 routes for
each round of reports, because routes are only hints. Node addresses have their own sequence and do not wait behind routes.
