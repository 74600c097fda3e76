# Rounds for reads, and fewer for writes

## Problem

The read limit of 10 ms binds long before the write limit of 20 ms, but one interval set both latencies. A profile of a one-core node at 14,000 operations a second had 10% in log syncs,
about 8% in Raft and 13% in socket calls. The first two are paid for each round that has a write, and an entry held fewer than two writes.

## Design

Reads and probes run in every round. The worker keeps clients' writes and peers' appends in its inbox until a write round, which all workers share. Raft and the shards see only a later arrival.
The write period follows the request rate, because a count of entries would fall as the batches grow.

## Measurements

Three one-core nodes on tmpfs at 13,000 a second a core, on a loaded machine, one run each:

| Round, write round | µs | Read p50 / p99, ms | Write p50 / p99 |
| --- | --- | --- | --- |
| 0.8, 0.8 ms | 66.9 | 5.7 / 17.9 | 7.1 / 21.0 |
| 0.8, 2.4 | 57.8 | 5.5 / 14.2 | 8.7 / 19.2 |
| 0.5, 2.0 | 59.5 | 4.4 / 12.3 | 7.4 / 17.7 |

Three alternating pairs there, of the first row and the final 0.5 and 1.5 ms, at 12,000: 70, 67, 66 against 65, 69, 74 µs, and a read p50 of 6.0, 5.4, 5.4 against 4.4, 4.7, 4.9.

Six nodes of three cores at 12,500, on a separate machine. Only the quieter of two runs is shown, because the host took up to 387 core-seconds from a run. The others had a read p99 of 33 to 532 ms.

| Round, write round | µs | Read p50 / p99 | Write p50 / p99 |
| --- | --- | --- | --- |
| 0.8, 0.8 | 61.7 | 5.4 / 11.9 | 8.8 / 19.7 |
| 0.5, 2.0 | 61.8 | 5.1 / 11.8 | 9.9 / 20.5 |
| That, with one worker | 60.1 | 5.6 / 18.7 | 11.3 / 30.7 |

Eighteen nodes of one core at 8,000, three alternating runs of 12 s on that machine:

| Round, write round | µs | Read p50 | Read p99 | Write p99 |
| --- | --- | --- | --- | --- |
| 0.8, 0.8 | 92, 96, 96 | 4.9, 4.7, 4.9 | 69, 10.8, 12.5 | 100, 22.8, 17.7 |
| 0.5, 1.5 | 103, 110, 106 | 3.9, 4.2, 4.0 | 10.1, 12.2, 11.0 | 14.1, 18.9, 15.7 |

At 9,000 a core, three full-length runs of six nodes against `b6f5f55` took 81, 72 and 76 µs against 84, 71 and 73. So all changes since that release together have lowered the latency and **not the CPU time**.
An earlier build met the limits at 6,000 a core, with a read p50 of 4.7 to 4.8 ms, a p99 of 9.2 to 9.7 and 85 to 91 µs. `b6f5f55` had 6.9 to 7.5, 12.8 to 14.7 and 86 to 93.

## Choice

**0.5 and 1.5 ms are kept, for 0.3 to 0.9 ms of a read's median. They save no CPU time, and cost 12% on the eighteen nodes.** The shorter rounds spend what the write rounds save.
2 ms brought the write p99 to its limit. Rounds of 0.8 ms with sparse write rounds would suit a node that is bound by its core instead of the read limit. That was measured only once, in the first table.

With write rounds, Raft's share of a saturated three-core node is about 2%, and syncs are 3%. Gets that miss the cache take 14%, flushes and compactions 12%, the sweep 11%, scans 8% and the scheduler 6%.
So replacing the Raft library, which was considered, would gain nothing.
