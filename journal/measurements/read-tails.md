# Where the tails of current reads come from

## Method

`parcel` at 1 KiB on an otherwise idle 32-core EPYC virtual machine, with 983,040 keys, and 15 s measured after 24 s unless stated. Each cell has three runs, alternated with its neighbours.
A throwaway build logged every worker cycle, sync and batch of gets above 15 ms, and dumped the stacks during long ones. The host took up to 90 core-seconds from some runs.

The roofline of a current read is the injected 2.35 ms, plus half a round at each of three arrivals: 3.6 ms at rounds of 0.8 ms, before the client. The computed CPU floor is 16 µs an operation.

## Rounds and the client's coalescing

Six nodes of three cores, 12,500 a second per core.

| Variant | µs | Read p50 | Read p99 |
| --- | --- | --- | --- |
| Rounds of up to 1.5 ms, and a client that writes at a quarter of its calls | 61.3, 57.0, 58.3 | 7.6, 6.5, 6.5 | 28, 13.1, 12.7 |
| At a sixteenth | 61.3, 57.2, 56.7 | 6.3, 5.8, 6.1 | 13.2, 13.3, 487 |
| That, with rounds of 0.7 ms | 63.2, 61.9, 61.3 | 5.0, 5.0, 4.7 | 12.9, 188, 9.9 |
| At a sixteenth, with a profile-guided build | 56.5, 56.7, 57.8 | 6.1, 6.1, 6.0 | 28, 231, 12.4 |

A second series, on a later build with the storage changes:

| Variant, all at a sixteenth | µs | Read p50 | Read p99 |
| --- | --- | --- | --- |
| Rounds of up to 1.5 ms | 59.8, 58.3, 61.3 | 7.5, 6.8, 6.4 | 21, 270, 14.0 |
| Rounds of 0.8 ms | 62.8, 63.1, 62.9 | 5.7, 5.5, 5.2 | 41, 13.4, 11.5 |
| That, with almost no garbage collection in the nodes | 67.5, 63.4, 60.7 | 90, 5.3, 5.1 | 877, 13.8, 62 |
| That, with garbage collection, on tmpfs | 58.5, 59.2, 56.7 | 5.1, 5.1, 4.9 | 14.5, 12.7, 13.3 |

A third:

| Variant | µs | Read p50 | Read p99 |
| --- | --- | --- | --- |
| Six nodes at 11,000 a core, two workers, 0.8 ms | 68.8, 64.8, 65.4 | 5.8, 5.0, 5.1 | 475, 11.1, 122 |
| One worker, 0.6 ms | 65.7, 63.3, 63.6 | 4.9, 4.7, 4.6 | 14.6, 11.3, 11.0 |
| Eighteen nodes at 8,000 a core, 1.5 ms and a quarter | 85.3, 77.6, 76.3 | 6.5, 5.8, 6.1 | 15.7, 13.1, 13.4 |
| The same at 0.8 ms and a sixteenth | 91.6, 95.4, 84.9 | 5.1, 4.7, 4.6 | 15.4, 12.2, 11.1 |

**Kept:** a sixteenth, for about 0.5 ms at no visible CPU cost, and rounds of 0.8 ms, for about 1.2 ms. The rounds cost 5% more CPU on three cores and 7 to 23% on one.
The read limit binds long before the CPU does, so that is the better trade. Packets were not counted, and must rise.
**Not kept:** the profile-guided build, whose gain is within the noise, and a single worker, which looks slightly better but would be saturated at the goal's rate.

**Wrong guess:** Go's collector is not the tail. Without it the p99 is the same.

## The table of open files

All gets of a node stalled together for about 40 ms, on tmpfs too, and on several nodes in the same second. The stacks were in `openat`.
Linux doubles a process's descriptor table on demand, and waits for an RCU grace period meanwhile. A node now grows the table at its start.
Batches of gets above 15 ms fell from 58 to 117 in most runs to 1 to 12 in most, at a somewhat lower rate. Runs with a disk stall still have hundreds.

## The leader read its log on the worker

Most runs on a disk have worker cycles of 100 to 800 ms, which decide the p99.9 and often the p99. In six runs of 25 s, 25 of 32 stacks of such workers were in `raftlog.Group.Entries`, below Raft's `Step`.
A follower that lags, presumably the new replica of a move, makes Raft fetch up to 8 MiB. The leader has evicted those entries, each lies elsewhere in the log, and direct writes bypass the page cache.
So the worker makes thousands of disk reads, and serves none of its shards. The runs on tmpfs have no cycle above 44 ms.

The leader now [reads them on another task](../decisions/fetching-log-entries.md), and the rounds have [changed again](../decisions/write-rounds.md).

Those six runs had a read p99 of 13.8, 11.4 and 10.9 ms at 9,000 a core, and 53, 14.6 and 11.3 ms at 11,500.

## The next costs

One profile of a three-core node at 12,500 a core, at 61 µs: workers 26%, Pebble's flushes and compactions 15%, the sweep 12%, scans 8%, socket writes 8%, log syncs 5%, and gets that miss the cache 4%.
The busiest node used 2.2 to 2.4 cores at every rate from 9,000 to 12,500. [It is not placement](storage-structure.md#the-busiest-node-and-the-read-tail).
