# Relieving a hot range

## Problem

On [600 machines](../measurements/fleet-peak.md) the nodes of the largest tenant's newest keys refused 0.8% of all requests. The cause was inferred, and had not been reproduced.

Arithmetic confirms the rate of growth. That tenant's recent keys get 66,000 requests a second, with a mean age of 370,000 keys, and it adds 1,440 keys a second.
Its last shard therefore gains 256 requests a second each second, or 5,100 in 20 s. The machines had shown about 5,800.

`timedModel` runs the production meter, reports and planner against nodes that refuse their excess, and copies of 32 MiB/s a node. With that load on 600 nodes it overloaded
the last shard's leader for up to 10 s at a time. It refused only 0.013 to 0.036%, so it shows the mechanism and not the size: its nodes lose no capacity to copies or to overload.

## Where the time went

This is one jump in the model, of a range that needs a third more than three nodes.

| Seconds | Step |
| --- | --- |
| 0 to 2.2 | Two measurements of a split key, a report and a pass |
| 2.2 to 8.2 | Two more rounds of halving. Each half waited 2 to 3 s for its own measurement. The outer pieces kept all the cold data |
| 8.2 to 10 | The rest of the wait of 3 s plus the size, before a move |
| 10 to 13 | The first copy and the transfer |

Real processes showed four causes that the model lacks.

- A saturated leader found itself slower than its followers, and handed them everything. They did the same. Each handoff restarted the measurement, and the mean of one
  saturated and two idle nodes was never busy: 55 handoffs and no copy in 44 s, with 288,405 failures on an unoptimized build.
- A rate counted as lasting only after two rises. One that was flat from its first measurement was ignored for 10 s.
- The rule against futile splits blocked the next split for 15 s after each jump.
- The average rate of the previous range decayed for seconds, so the planner exchanged the new hot shard for a cold one, which again restarted its measurement.

## Options

The columns are the longest overload of three seeds of the model, and the copied share of the written bytes. Each row adds to those before it that were kept.

| Step | Drifting, 600 nodes | Jumping, 12 nodes |
| --- | --- | --- |
| Before | 5.3 to 10.4 s; 6 to 10% | 12.5 to 26.5 s; 200 to 222% |
| The leader reports the ends and the eighths of the hot range, and one action cuts at all of them | 0 to 1 s; 3 to 4% | 8.9 to 9.4 s; 141 to 153% |
| No fixed wait before a move while requests are refused | Not run | 7.9 to 8.7 s; 122 to 142% |
| Utilization averages over 1 s, not 2 | 0 to 5.2 s; 4% | 7.0 to 7.5 s; 114 to 118% |
| Passes every 200 ms at 4,000 shards; busy nodes shed down to half utilized | 0.8 to 2.4 s; 6 to 8% | 6.2 to 7.4 s; 123%, and 140 shards in place of 240 |
| Early reports after 300 ms, not 600 | 0.8 to 1.7 s | The same |
| Assuming copies of 64 MiB/s. Not kept | 0 to 1.5 s; 7 to 9% | 5.8 to 7.4 s; 119 to 165% |
| One cut for each action, whose halves inherit the parts | 0 to 0.8 s; 4 to 7% | 6.9 to 8.3 s; 126 to 139% |
| A shard that is too hot for any node stays; a rate that doubles or halves starts a new average | Not run | 6.7 to 7.3 s; 124 to 138% |
| The wait before a move is proportional to the unused capacity | 1.4 to 1.9 s; 4 to 7% | 6.5 to 7.4 s; 107 to 125% |
| Refused requests count in a shard's rate. Not kept | Not run | 6.0 to 7.3 s; 110 to 116% |

Several cuts in one action lost on real processes, and were never on main. A shard cannot split again until its last right half has committed an entry, so on a saturated node the
action timed out with the hot part uncut. With inherited parts, the first cut is in the middle and a transfer follows at once.

Counting refusals gains under half a second even in the model, where all reach the node. The Go client refuses most of the excess itself.

No rule moves the empty keys ahead of a drifting range. The last part has the share of the new keys and almost no data, so the ordinary rule moves it. A cut beyond the newest key
would have to extrapolate an arbitrary encoding.

Splitting at once for any excess made a drifting range split up to 23 times in 44 s, faster than merges. It now needs a third more than the node's share: 8 splits.

These rules went: the memory of transient loads and its exception for bulk loads, futile splits, the second delay for a split key, the fixed wait before a move, and the test
of a shard against its move's target. A node's lateness no longer counts as a fault while its own process uses two thirds of its cores, and a node that refuses requests tells its peers a delay of 250 ms.

## Real processes

`shapes --nodes 6 --shapes moving --rate 40000 --warmup 1s --duration 44s` on tmpfs. One core serves about that rate, so the host's other work decides much of each result.
The first two rows alternated, and so did the last two. A second is overloaded if a tenth of its calls miss their limit.

| Build | Steal time | Write p99, ms | Longest overload, s | Failed | Copies, % |
| --- | --- | --- | --- | --- | --- |
| `84d4847`, before | 0 to 2% | 158, 245, 18 | 3, 6, 0 | 0, 1,130, 0 | 131, 0, 0 |
| `279ccc1`, which splits for any excess | 0 to 2% | 45, 28, 28 | 2, 2, 1 | 0 | 42, 46, 0 |
| `7870d16`, final | 1 to 4% | 50, 192, 154 | 8, 13, 6 | 0 | 105, 101, 139 |
| The same | 7 to 17% | Timed out, 183, 3,263 | 23, 45 | 12,253, 74,108 | 88, 177 |
| The same, splitting for any excess | 5 to 14% | 167, 265, 571 | 16, 45, 45 | 10,514, 0, 48,895 | 145, 109, 83 |

Whether the third row is worse than the second because of the host, the last rule or other commits is not settled: the comparison in the last two rows met a saturated host.

The drifting shape at that rate overloads neither build on a quiet host. The write p99 was 22, 19 and 16 ms before, 18, 10 and 95 with `279ccc1`, and 22 at the end.
With about 30% of steal time, 102,449 requests failed before and 4,716 with `7d5d585`, in one run each.

## A zone that is cut off

This is from reading, and was fixed later for [moves](../bugs/hot-shard-waits-for-a-dead-member.md) and [splits](../bugs/split-waits-for-a-member-that-is-down.md). A shard with a replica that is down does not move for load, and a new leader does not split it until every member has acknowledged an entry.
The last shard then grows by 256 requests a second each second on two nodes, which fits the 7 s without a failure on 600 machines. From a cold start, the model's overload now ends after 15 s, not 20 to 25.

## Adding a node

The benchmark had started the new node on the load generator's cores, which may explain part of the [earlier doubling](../measurements/placement-interference.md#copies) of the write p99. These runs give it its own core, and alternate:
`shapes --nodes 6 --shapes uniform --shards 24 --idle-mib 1200 --rate 4000 --warmup 16s --duration 13s --change add`. Other work shared the disk, so the p99 before is higher than it was then.

| Setup | Write p99 before and during the copies, ms | MiB/s |
| --- | --- | --- |
| One disk | 14.8 to 19.8; 6.1 to 7.2; 4.9 to 6.8 | 158 to 201 |
| Only the new node on tmpfs | 13.4 to 17.0; 6.1 to 9.2; 5.5 to 5.2 | 184 to 246 |
| All nodes on tmpfs | 7.8 to 7.7; 3.8 to 4.9; 2.2 to 3.1 | 201 to 317 |
| One disk, one copy a sender, and 30 ms between chunks. Not kept | A stall before; 9.1 to 8.4; 4.3 to 5.9 | 64 to 69 |

The median rise is 1.9 ms with the disk and 0.9 without. Taking only the receiver off the disk changes nothing that these runs resolve, and neither does a third of the speed.
Traces of 2 s on two old nodes showed few slices above 0.7 ms that ended in the copy's code.

## The two split rules again

The same jumping shape, on `16e2adb`. The first two rows alternated while the host's steal time fell from 284 to 2 core-seconds a run, which favours the second of each pair.
The last three ran side by side without steal time, but other work shared the load generators' cores of the last two rows, so those show nothing about their rules.

| Rule | Write p99, ms | Longest overload, s | Failed | Copies, % |
| --- | --- | --- | --- | --- |
| A third more than its share | 2,464, timed out, 293 | 25, 5 | 15,176, 13,819 | 128, 124 |
| Any excess | 4,057, 254, 57 | 18, 9, 4 | 132,444, 0, 0 | 144, 135, 11 |
| A third more, on cores of its own | 23, 17, 20 | 1, 1, 1 | 0 | 0 |
| A third more, or a saturated leader | 237, 16,413, 20 | 7, 45, 1 | 0, 692,364, 0 | 0, 148, 0 |
| Any excess | 15,176, and two timed out | 31 | 564,069 | 63 |

The rule stays. Once the cores are slow enough that all six nodes are busy, either rule makes 40 to 50 copies, which probably only add work.
