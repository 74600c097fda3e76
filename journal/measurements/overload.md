# Overload, fairness and restarts

## Admission

A fixed limit on requests in progress is wrong either way. A low one refuses a burst of 9,000 concurrent calls that would finish in 100 ms. A high one
lets a standing queue add seconds of latency. So there are two. Bytes are limited at once, to an eighth of the memory budget. The count is limited to
2,048 a worker, but only after it has been exceeded for 250 ms. Tenants with at most four requests in progress are never shed.

One window for all tenants was considered and not built. A shard without a majority would hold slots for seconds, and stall the node's other shards.

Within a shard, an entry holds at most 128 writes, and each tenant's first 16 go ahead of a backlog. That bounds how long one tenant can hold a worker.

## Refusals cost CPU

With three times the peak offered to one-core nodes, 56% of the peak succeeded. A node still has to read and decode a 1 KiB put that it refuses. The Go
client now repeats a refusal locally for 5 ms, for that shard and tenant. On the same 8-core machines that gave 57% and 67%, but the generators were
saturated there, so those runs say little. `docs/performance.md` has the figure from a machine where they were not.

## Rolling restarts

The first `rolling-restart` run had 8,549 failed requests and a worst latency of 1.6 s. Each node did hand over its leaderships. But the status showed
all shards served while the node restarted before it was still silent, so its followers' only majority included a node that could not yet answer.

Heartbeats now say whether a node is catching up, and a drain waits for such peers. The same run then had no failure and a worst latency of 31 ms.

## Watermarks of idle shards

With a 2 s cleanup interval, 4,000 idle shards proposed 1,990 entries a second, all of them watermarks. A shard with no garbage now waits 30 to 90 s.
A read at a timestamp, a scan or a watermark query restores the short interval for one entry, so nobody who looks sees a stale watermark for long.

## Follower reads and the watermark

The independent check found followers answering, exactly, below a watermark that the leader had already reported. Options:

| Option | Why not |
| --- | --- |
| Document it | The API promises that such reads are refused |
| Report the minimum over all replicas | One isolated follower would freeze the reported watermark |
| Report the minimum over live replicas, and give followers a lease | Inexact across leader changes, and follower reads would stop with their leader |

Leaders now act on a safe point 3 s after receiving it, and a follower answers only at or above one that it confirmed within 2 s. Cleanup is 3 s later.

## Three times the capacity

The runs from here on used 12 cores of a 32-core machine whose other cores and disk were busy, so each row is one run and small differences mean nothing.
`docs/performance.md` has the current figures. The command was `overload --load-processes 3 --max-calls 30000`.

| Build | Success, % of peak | Write p99.9 | Write stalls | Terms beyond handoffs | Recovery |
| --- | --- | --- | --- | --- | --- |
| As it was, with 120,000 calls in flight | 60 | 2.5 s | | 8 | 4.0 s |
| The peak measured with cleanup running | 95, 76, 76 | 3.7, 4.8, 2.6 s | Up to 2.4 s, every few seconds | 1, 9, 1 | 7.8, 7.6, 5.4 s |
| The pacer's quantum grows with a standing queue | 97 | 0.9 s | Up to 1.4 s, three | 1 | 5.2 s |
| Workers pause while flushes are behind | 79 | 0.8 s | 0.55 s, one | 0 | 5.2 s |
| Framed TCP, and the pacer's feedback removed | 65 | 1.0 s | | 3 | 6.0 s |

- The first guess was that refusals ate the core. The profile says no: reading, admitting and refusing all client requests is 8 to 11% of it. The rest of
  the last row is workers 27%, compactions 19%, sweeps 12%, flushes 5%, the collector 5% and cache misses 5%.
- The benchmark was wrong. It measured the peak in the first 36 s, mostly before the first sweep, and the overload after it. A 10 s peak is still
  not sustainable: it leaves sweeps and compactions to the run that follows, which is why the share swings with the peak (91,000 to 135,000) while the
  overloaded nodes stay at 77,000 to 91,000.
- The pacer's cap of 1 ms stood against rounds of 20 ms, so a flush of 0.5 s of CPU took 6 s, and Pebble then stopped the worker, reads included.
- A longer quantum alone was not enough, because compactions and sweeps share it with the flush. So a worker now sleeps in proportion to the bytes that it
  committed once two memtables wait. That gives the core, or a slow disk, to the flush.
- The extra terms were splits, whose right half elects a leader, and split votes in handoffs: the third replica campaigned as soon as it was released.
  A release now names the successor. With a slow link to the successor, 12 handoffs took 24 terms before and take 12 now.
- A node that sheds requests accepts no leaderships from the balancer. The balancer still acts before shedding starts and after it ends.
- Reads are normal within a second of the end. For about 5 s more, 5 to 35% of the writes take over 20 ms, while the nodes work off their compaction debt
  on the one disk. Keeping that debt at zero during the overload would cost throughput, and was not tried.

With `--duration 20s`, three runs at 36670a7 gave 91, 101 and 101% of peaks of 101,000 to 119,000, and recovered in 0.4, 4.6 and 8.0 s. After the
[one-core changes](one-core-throughput.md) the peaks rose to between 122,000 and 169,000, while the overloaded nodes stayed at 95,000 to 105,000. So the share fell to 83, 67 and 62%.

### Why the share fell

The profile of an overloaded node was nearly that of a node at its peak. Execution traces and Pebble's events showed the causes:

- A flush of 0.3 s took 3 to 9 s, and Pebble stalled writes for up to 3.6 s. The first guess was `sync_file_range`; it was 0.1 s of the trace, and waits in `Pace` were 8 s.
  They averaged 3 ms, which was the pacer's threshold for saturation. The forced polls of a burst had probably shortened them.
- A follower that caught up applied everything in one batch. Pebble seals a memtable for a batch of half its size: one stall had four with 62 MiB in all.
- Five memtables of 128 MiB exceeded the engine's 512 MiB.

Each row is one run on 10 cores of a busy machine, and includes the rows above it. The changes within a row were not measured separately.

| Build | Peak, thousands | Success, % | Write stalls | MiB | New terms | Recovery |
| --- | --- | --- | --- | --- | --- | --- |
| As it was, two runs | 96, 137 | 94, 58 | Not counted, 3 | 1,212, 1,219 | 4, 11 | 6.0, 7.4 s |
| The engine's backlog sets the quantum; the client sends as fast as the shard answers | 148 | 78 | 7 | 1,289 | 1 | 4.2 s |
| Memtables of an eighth, a memory reserve, reuse of large log buffers | 127 | 86 | 4 | 902 | 1 | 6.2 s |
| One quantum for all background tasks, halved; `unlink` releases the scheduler slot | 110 | 91 | 29 | 925 | 12 | 0.6 s |
| 2 MiB of messages a cycle; only urgent work gets the long quantum; overload is reported 5 s longer | 159 | 82 | 2 | 885 | 1 | 3.6 s |
| Compactions and sweeps hurry only while requests queue; only entries are deferred | 126 | 94 | 1 | 893 | 0 | 0.6 s |

Three runs each on an otherwise idle machine. The first two rows alternated; the last ran on another such machine.

| Build | Peak, thousands | Succeeded | MiB | New terms | Recovery, s | `node-failure`, write p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `ffe72a0` | 142, 156, 171 | 104, 133, 107 | 1,176 | 2, 2, 8 | 4.6, 4.8, 3.0 | 9.9, 9.5, 8.6 |
| `26ebc1b`, the last row but one | 188, 192, 184 | 134, 135, 142 | 965 to 1,033 | 1, 1, 1 | 8.0, 7.8, 8.0 | 27.4, 10.0, 33.4 |
| `3552fce`, shipped | 144, 178, 178 | 132, 142, 145 | 878 to 954 | 1, 0, 1, all splits | 0.6, 0.6, 0.6 | 8.1, 8.2, 6.6 |

The middle row was a mistake: ingested snapshots deepen level 0, so compactions became urgent on a node that was not overloaded, and took 53 of 76 ms in a trace.

A queue limit of 256 for a node that lags as a follower (`9ccef77`, removed in `3552fce`) gained nothing. With a busy loop on one node's core, success was 88% with it and 94% without.

**90% of the peak is still missed.** The peak comes from a young cluster: four closed loops of 2,048 clients in a row gave 124, 112, 107 and 96 thousand, and the overload after them 99.
The benchmark therefore also repeats the best loop at the end. An overloaded cluster spends 21 µs an operation against a floor of 16: workers 33%, sweeps 18%, flushes and
table writes 14%, compactions 9%, the collector 8% (3% in a closed loop), reading and admitting requests 5%, socket writes 4%. Three in ten requests that reach a node are still refused.

Left as found: Pebble calls `runtime.Gosched` hundreds of times while it evicts deleted tables from its cache, which held up sweeps for 2 s in five short traces.
At `--memory 256MiB` there is no reserve, and a node's resident size is 286 MiB, of which 30 are the executable.

## One tenant floods

`flood --cores-per-node 2 --rate 10000`, one run each:

| | Flood: its rate | The others' write / read p99 | Bulk load: its rate | The others' write / read p99 |
| --- | --- | --- | --- | --- |
| Shedding only | 216,600 | 48.6 / 20.2 ms, 38 refused | 17,600 | 56.3 / 18.4 ms |
| With the throttle (`store/throttle.go`) | 91,100 | 18.2 / 8.7 ms | 5,100 | 14.6 / 5.1 ms |

A fair queue in the worker was the first plan, and was not built. The nodes were only 80% busy, and the bulk load had just 256 calls in flight, so the
delay was not a queue that a leader could reorder. The throttle instead measures the other tenants' latency and narrows the dominant tenants' window
until that is normal. It costs the flood more than half of its throughput, and only while another tenant is active and slow.

Three guards keep it from harming a workload that is merely busy. Dominance is judged by admitted bytes, because a closed loop piles up in whichever queue
is throttled and would confirm any guess by requests in progress. It needs 128 KiB in progress for 300 ms, which a large tenant within the latency limits
does not reach ([wrong for large values](../decisions/large-values.md#the-throttle-mistook-a-large-tenant-for-a-flood)). And "slow" is relative to the node's fastest write, so a slow disk or distant zones do not trigger it. That allowance was first a fixed 8 ms. The review simulated
zones 10 to 20 ms apart, where jitter alone exceeds it: a bulk load fell from 955 to 172 writes a second for nothing. With four times the fastest write it stays at 955.

That made a flood miss again, at 24 / 11 ms in three runs, probably because the fastest write was forgotten within seconds and the threshold rose with the flood. Remembering it for
a minute gave 25 / 13, 17 / 8 and 15 / 7 ms, on a machine that grew quieter from run to run, so the gain is not proven.

Calls that are stuck on a shard without a majority fill the window, and delay a throttled tenant's other shards on that node until the leader steps down, after a second.

## A node fails at 70% of the peak

`node-failure --cores-per-node 1 --peak 50000`; `kv` on that rig gave 54,200. The figures are the p99 of the shards that the node did not lead.

| Build | Write / read p99 | Worst second | Repair |
| --- | --- | --- | --- |
| With the longer quantum above | 125 / 78 ms | 261 ms | 12.7 s |
| A busy receiver spaces snapshot chunks | 97 / 61 ms and 88 / 55 ms | 384 and 128 ms | 16.0 and 15.7 s |
| The pacer's feedback removed | 32 / 19 ms | 56 ms | 16.2 s |

Until repair starts, most seconds are within the limits. Then the failed node's only zone-mate takes all 12 of its replicas, and so twice its replication
load, on a core that was already 70% busy. Its profile over failure and repair: workers 27%, compactions 18%, socket calls 17%, sweeps 8%, receiving
snapshots 6%. It stays near the limits after the repair too, so this rig has no room for the target; a zone of many nodes spreads that load.

The longer quantum had a flaw that this case exposed. With several background tasks, one's quantum counted as the next one's wait, and they lengthened
each other without any queue of requests. Only the time that requests took now counts.

## Recovery took 7 s

After [the pacer's change](tail-latency.md), latency stayed high for 7 to 8 s after an overload. One cause was that urgency multiplied the shortest quantum too: an urgent backlog then
ran for 4 ms at a time beside a handful of requests, although it had nearly the whole core anyway. Urgency now multiplies only the part that follows the requests' own time.

In one pair of runs on a busy host, the median of the samples 1 to 7 s after the load fell from 3.2 to 2.1 ms, and their usual 95th percentile from about 9 to 5.5 ms. Single groups of samples still exceeded the limits
there, so the figure stayed at 5 to 8 s. A trace attributed those to syncs of up to 11 ms on the shared disk, stolen CPU time, and 26 to 36 ms for freeing a memtable, which now has huge pages.

Three runs of the full benchmark after that change recovered in 7.6 s, and twice not within 8 s. The host was busy: the peak was 133,000 to 152,000, where it had been 234,300, and other work overlapped the first run.
The regression is therefore not shown to be fixed. It needs a quiet host, and samples from before the load to tell the host's stalls from the store's.
