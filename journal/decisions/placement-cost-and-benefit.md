# Placement by cost and benefit

## Problem

The planner of [placement.md](placement.md) acted on any deviation from the mean: 8% of load from 250 requests a second, and 12% of size.
It was tuned on `parcel`, whose load is spread over all nodes. With a hot range, increasing keys or a queue on 12 nodes it made 435 to 1,183 copies in some
minutes, 37 of them of one shard, and those copies were the largest source of latency. The mean of a mostly idle cluster says nothing about risk.

## Options

| Option | Result |
| --- | --- |
| A budget for copies of 2% of the written bytes | Not built. It meets the target by construction, but never relieves a read-only overload |
| Risk is CPU time above two thirds | Built first. At 8,000 requests a second with an export, one-core nodes passed that at a write p99 of 6 to 9 ms. A moving range still made 15 copies in 28 s, six times the written bytes, and a bulk load went from 25 to 41 shards |
| The same, but only as far as the write p99 confirms it (chosen) | See below |
| A surcharge on the rate of a node with slow writes | Removed. Such a node hands over its leaderships by itself. Risk is the mean over a shard's nodes, which that handover does not raise |
| One sum of squares over size and load | Removed. Both kinds of move are now rare, and a cooldown of ten minutes ends any cycle |
| Recognizing a new node by its size | Not built: beside one large tenant, every other node looks new. The controller stores which nodes are filling |

Transfers and splits now compare a leader with the other nodes of its shard, not with the cluster. The old rule kept splitting a hot range down to a quarter
of the cluster's mean, although its three nodes were even.

`bench/run.sh shapes --export --warmup 15s --duration 28s`, one run each. A cell is copies, transfers and the scan p99 in ms. The last column also has the later rounds of load control.

| Shape | 11d02b0 | Risk by CPU time | Chosen |
| --- | --- | --- | --- |
| Hot range | 16, 28, 11.5 | 0, 5, 8.9 | 0, 5, 10.4 |
| Moving range | 37, 23, 37.8 | 15, 24, 12.3 | 0, 1, 10.4 |
| Increasing keys | 4, 1, 50.7 | 0, 0, 9.7 | Not run |
| Queue | 3, 1, 67.8 | 0, 1, 80.0 | 0, 2, 39.2 |
| Bulk load | 26, 51, 12.2 | 3, 17, 8.3 | 0, 2, 9.8 |
| Hot key | 0, 0, 7.0 | 0, 0, 5.9 | Not run |

In ten minutes on 6 nodes at 2,000 a second, the version with risk by CPU time made no copy in any of seven shapes. The moving range went from 18 to 39 shards with 349 transfers, so
a node that is not busy now confirms a split key for 20 s, not 10. A range that jumps less often than that still splits after each jump, and only merges bound the count.
Bursts caused 120 transfers, as many as there were bursts: a transfer still follows a rate of a few seconds.

A hot key keeps its leader, which gives up its other leaderships. One core served 40,000 calls a second that way, at a p99 of 15 ms. Serving its reads from followers was not measured.

## What the cooldown broke

The guess that a long cooldown only slows balancing down was wrong. These are the largest deviations of leader load in the model of `go test -v -run Zipf ./internal/controller`.

| Step | 600 nodes | 60 nodes, after three joined |
| --- | --- | --- |
| A cooldown of ten minutes | 822%: a hot shard moved whole, and its parts were then stuck | Not reached |
| A shard that is too hot for its target splits first; filling ignores the cooldown | 14% | 92% |
| A node far below the mean takes load from busy ones | 11% | 133% |
| Filling starts no cooldown | 11% | 129%, with 1,387 copies |
| A move for size takes no hot shard to a node that would then be the hotter | 11% | 14%, with 813 copies |

The replica counts of 600 nodes now differ by up to 50%, because nothing evens them out while the disks are under half full.

The simulation test found one more fault. The catalog's load put three busy nodes above the cluster's mean, where no move applies,
and their shards split without end. A split now prepares a move only if the move's own measure is out of tolerance.

## The cost of a copy

An installation flushed the engine, so that no earlier batch could be lost beneath it. That matters only if a stored or a durable shard overlaps
it, which a new replica's never does. It also forgot all runs of deleted keys, and now forgets those in its span. Removing a replica still flushes.

Short scans waited twice: in `Pace`, and in the pool of long reads, which has one task on a one-core node. Pages of up to 128 keys now have their own pool, and
are paced only after 4,096 versions.

## Idle shards

A shard without garbage logged a watermark about once a minute, only so that the status would advance. Leaving such shards out of the status would have let
reads below the reported watermark succeed. The leader instead refuses reads below the safe point, from 30 s after an entry was possible. That refusal is not durable:
after a restart, such a read is answered, exactly, until the leader logs the entry that the read itself causes. A tenant's own watermark is still the logged one.

## Copysets against random replica sets

`shapes --shapes uniform --shards 48 --idle-mib 1500 --rate 30000 --change kill` on 12 one-core nodes, one run each. For the second row,
`placeDataShards` shuffled the second and third replicas among the shards. The time includes a repair delay of 5 s.

| Layout | Write / get p99 before, ms | From the kill to the end of the repair | Time |
| --- | --- | --- | --- |
| Fixed sets of three (kept) | 6.3 / 2.3 | 104 / 99 | 12.8 s for 425 MiB |
| Random in each zone | 7.4 / 5.0 | 17.6 / 8.9 | 11.1 s for 468 MiB |

Random sets stayed within the limits during the failure, and fixed sets did not: two nodes take all of the leaderships and send all of the copies. Their cost in peak throughput,
which is the reason for fixed sets, was not measured, so the layout is unchanged. Two sets for each node, and so four peers, is measured in [placement-interference.md](../measurements/placement-interference.md#two-sets-of-peers).
