# What the first fixes of cluster version 5 cost

Each series alternated with `4d6a9338` on a 32-core EPYC virtual machine that ran nothing else. "Wait" is the time for which its CPUs waited for the host's, during one run.

## `bench/run.sh kv --only-driftproof --rounds 1 --concurrency 1024`

| Series | `4d6a9338`, thousands a second | With the fixes | Wait |
| --- | --- | --- | --- |
| `e8970b1d` | 275, 318, 327 | 290, 283, 276 | 0.3 to 2.4 s |
| `29803bd0`, with `--profile` | 303, 355, 331, 377 | 256, 357, 335, 370 | 0.3 to 0.5 s |

The first series suggested a loss of 11%, so I read the changes of the request path, and repeated it with profiles. The second series has equal medians. Over both, the median is 327 against 290, and the ranges overlap almost entirely, so a loss of up to a tenth is neither shown nor excluded.
One difference is in all four profiles: `Read.Execute` took 0.54 to 1.06 s of about 27 s, against 0.33 to 0.62 s, and compactions took less. The new [block boundaries](../bugs/compactions-of-long-keys-grow.md) are the suspect. That was not isolated.

**A third series found no loss.** Three nodes of two cores on tmpfs, on a shared machine, served 512 clients 202, 202 and 167 thousand a second with `4d6a9338`, and 210, 195 and 200 with `154b7ee2`.
In the merged profiles `Read.Execute` took 2.1% before and 1.6% after, so the suspect is not confirmed. The largest increase within the workers was 1.4 points of allocation, mostly in Raft's unchanged copy of a proposal.

## `parcel` at 12,000 a second for each core, at `83900c37`

The command is that of the [manual's table](../../docs/performance.md#at-default-settings). Every run served the rate.

| | `4d6a9338` | With the fixes |
| --- | --- | --- |
| CPU for each operation, µs | 60.6, 53.3, 55.3 | 56.6, 60.9, 54.9 |
| Current read p99, ms | 11.7, 9.0, 8.0 | 9.7, 10.1, 8.1 |
| Write p99, ms | 18.7, 44.0, 12.4 | 15.9, 16.4, 16.6 |
| Runs within the limits | 1 of 3 | 2 of 3 |
| Wait, with the next benchmark, s | 49, 13, 7 | 26, 47, 4 |

The host was contended. In the quietest pair, the last, the two builds are equal in CPU time and read latency.

## `bench/run.sh transactions --cases latency,debits`, in the same runs

| | `4d6a9338` | With the fixes |
| --- | --- | --- |
| Latency of two shards over that of a put | 2.19, 2.14, 2.10 | 2.16, 2.22, 2.14 |
| Debits of one balance, a second | 16,547, 16,936, 18,623 | 16,574, 16,904, 17,697 |
| The same across shards | 1,909, 1,927, 1,814 | 2,004, 1,833, 1,865 |

## After the later fixes

`parcel` at 12,000 a second for each core, at `19d3b066`. Both builds met the limits in three runs of three.

| | `4d6a9338` | With the fixes |
| --- | --- | --- |
| CPU for each operation, µs | 52.4, 57.6, 56.3 | 53.3, 54.6, 55.2 |
| Current read p99, ms | 8.5, 7.6, 8.6 | 7.7, 7.4, 8.6 |
| Write p99, ms | 12.5, 12.3, 15.0 | 12.5, 12.3, 17.4 |
| Wait, with the next benchmark, s | 0.9, 3.0, 6.1 | 1.0, 3.2, 1.2 |

`kv` directly after each of those runs gave 367, 372 and 327 thousand a second against 310, a missed write limit, and 393. So it was repeated alone, ten times each, at `d1e270ef`.

| | `4d6a9338` | With the fixes |
| --- | --- | --- |
| Thousands a second: median; range | 284; 248 to 383 | 272; 233 to 342 |
| Runs that missed the write limit of 20 ms | 0 | 2, both with 20.2 |
| Wait, s | 0.4 to 5.2 | 0.3 to 2.8 |

The median is 4% lower, which is well inside the range, and the newer build was slower in seven of ten pairs. A small loss is therefore likelier than not. [Reads now go first](../decisions/reads-before-writes.md), which was not isolated as the cause.

**`overload` has become worse.** These runs are of `23729fa3`.

| | `4d6a9338` | With the fixes |
| --- | --- | --- |
| The peak, thousands a second | 130, 252, 179 | 243, 226, 227 |
| Served at three times that peak | 111, 155, 130 | 56, 117, 87 |
| In percent of the peak | 86, 62, 72 | 23, 52, 38 |
| Seconds until the latency is normal | 0.4, 3.4, 7.0 | 5.4, 3.8, 3.8 |
| Wait, s | 135, 17, 14 | 16, 1.9, 2.5 |

The offered rate follows the peak, so it was higher for the newer build in two pairs. About 2.4 million calls failed in each of its runs without being refused. In one more run on a shared machine, which served 62%, those were arrivals that the generator dropped because 120,000 calls were waiting.
The likely cause is the [wait of shed calls](../decisions/waiting-after-a-refusal.md), which had not been measured with this benchmark.
A second series compared `3ccad412`, which has that wait, with `a6a5d192`. They served 96, 170 and 147 thousand a second against 71, 143 and 144, or 51, 73 and 54% of the peak against 29, 56 and 54%. The CPUs waited for 0.3 to 1.3 s, and 25 s in the first run.
Both had the millions of further failures, so those precede the later fixes. The throughput varies too much to assign its loss.

## The overload after its fix

**The cause.** At a fixed 450,000 a second from three generators, with data in memory, the builds were crossed twice. The machine's load average was 15 to 34 for the first figure, and 42 to 69 for the second.

| Client | Nodes | Served, thousands a second | Dropped, millions |
| --- | --- | --- | --- |
| `4d6a9338` | `4d6a9338` | 240; 209 | 0; 0 |
| `4d6a9338` | `7824e6b9` | 258; 103 | 0; 1.3 |
| `7824e6b9` | `4d6a9338` | 228; 150 | 0; 2.0 |
| `7824e6b9` | `7824e6b9` | 160; 113 | 2.0; 2.2 |

In the quieter round, only the newer client with the newer nodes lost, and only that pair waits. In the other, the nodes did not get their cores. The generator's timeline then showed [the cause](../bugs/waiting-calls-exhaust-their-callers.md).

**The result.** Two series of `bench/run.sh overload` at `a69bae05`.

| | `4d6a9338` | With the fixes |
| --- | --- | --- |
| The peak, thousands a second | 143, 222, 245; 192, 230, 254 | 241, 258, 270; 262, 262, 259 |
| Served at three times that peak | 106, 109, 170; 146, 137, 152 | 90, 195, 176; 155, 157, 168 |
| In percent of the peak | 74, 49, 69; 76, 59, 60 | 37, 76, 65; 59, 60, 65 |
| Arrivals that the generator dropped, thousands | None | 0, 30, 148; 17, 352, 68 |
| Seconds until the latency is normal | 5.2, 1.6, 7.4; 2.0, 6.6, 6.6 | 2.4, 0.2, 1.4; 1.8, 1.6, 0.8 |
| Wait, s | 319, 7.3, 1.0; 0.3, 1.0, 0.3 | 32, 1.4, 0.5; 0.3, 0.5, 0.4 |

The newer build served more in five of six pairs, and about the same share of its peak. Its generators used 48 to 66% of their cores against 26 to 29%.
The read p99 was 1.5 to 1.7 s, and once 4.1 s, against under 0.2 s, since an overload begins with waits.
Both builds miss the goal of 95%. Their nodes stay busy, and take 15 to 33 µs for each success against 11 to 20 at the peak.

**Scans of 1,000 keys,** at 10,000 a second on a one-core node, still lose 10 to 36% against `4d6a9338`: 7,723, 8,432, 8,131, 6,309 and 8,484 succeeded in 6 s, against 8,545, 11,041, 9,413, 9,800 and 10,264.
Crossing the clients and nodes at a load average above 100 did not isolate it, since each pair varied by more.

**`usage` under its tenant's overload.** `kv` offered 300,000 a second to one tenant with a million keys on three one-core nodes, which served about 260,000.
`tenant usage` succeeded six times of six: in 11 and 20 s at `7824e6b9`, and in 1.6 to 9.8 s at `a69bae05`. The HTTP call took 0.8 to 2.2 s four times, and reached its timeout of 5 s once with each build.
A count's pages follow each other, and each waits like the tenant's other calls. A caller with a short timeout can therefore fail for as long as the overload lasts, which may be what the tester saw.

## `kv` at the end of the fixes

On the idle machine, the first section's command gave 312, 293 and 339 thousand a second at `4d6a9338`, against 279, 256 and 277 at `0eff8bb2`. **About 3 of those 13 points were reproduced, with no single cause, so no code changed.**

To cancel the host's noise, both builds ran at the same time, and swapped cores after each pair. Each had three nodes of two cores on tmpfs, 512 clients on three cores, and a retention of 8 s. Counts are sums over the nodes.

| Four pairs | `4d6a9338` | `0eff8bb2` |
| --- | --- | --- |
| Thousands a second | 180, 183, 202, 201 | 179, 177, 193, 196 |
| Nodes' CPU for each operation, µs | 24.1, 23.5, 21.6, 21.8 | 24.3, 24.3, 22.6, 22.1 |
| Generator's CPU for each operation, µs | 9.9, 9.7, 8.9, 9.1 | 9.8, 10.5, 9.9, 10.1 |
| Allocations; KB allocated; KB written to files and sockets, for each operation | 19.6; 4.88; 2.40 | 19.0; 4.98; 2.40 |
| Log syncs; Raft entries; peer frames, for 1,000 operations | 26; 101; 79 | 26; 95; 98 |
| Mean read; write within a node, ms | 1.31; 2.53 | 1.28; 2.94 |
| `Read.Execute`; `measureShards`, in percent of a node's profile | 1.2; 1.5 | 2.5; 2.3 |

- **[Reads going first](../decisions/reads-before-writes.md) explains the extra frames and the slower writes, but not the throughput.** A build with the old order had the old values of both, and still served 167 and 165 against 173 and 167 for `4d6a9338`. Beside `0eff8bb2` it served 171 and 192 against 172 and 210.
- **The newer generator takes 4 to 7% more CPU time.** The 4% is the mean of six disturbed pairs on the old nodes. One profile of each showed no new function near the top.
- With the newer client, the nodes of `7824e6b9` served 200 and 177 against 206 and 176 for those of `4d6a9338`.
- `Read.Execute` varied from 1.2 to 4.1% against 0.6 to 1.7%. It doubled in copying values as in seeking, which suggests more reads of the engine and not slower blocks. `measureShards` was higher in all four pairs, which was not explained.
- The ballasts are two preallocated files of 32 MiB for each node, made at its start, before the warmup.

**The loss on a disk is neither confirmed nor excluded.** Nodes of four cores with 1,024 clients ran in turn for 7 s each, while the load average rose to 48. They served 222, 385, 400 and 157 thousand a second at `4d6a9338`, and 281, 305, 261 and 140 at `0eff8bb2`.
They wrote 0.87 to 0.99 KB to the disk for each operation against 0.87 to 1.05, with 11 to 27 syncs for 1,000 operations against 12 to 25. The next step is that rig on an idle machine, with the old order as a third build.

## The final series

`kv` ran ten more times each, alone and on a quiet host, at `c15e406f`. That shows no loss.

| | `4d6a9338` | With the fixes |
| --- | --- | --- |
| Thousands a second: median; range | 322; 279 to 391 | 329; 289 to 380 |
| Runs that missed the write limit | 1 | 0 |
| Wait, s | 0.15 to 0.42 | 0.12 to 0.61 |

The three runs at `0eff8bb2` that had suggested one also ran `parcel` at 12,000 a second for each core, and `overload`.

| | `4d6a9338` | With the fixes |
| --- | --- | --- |
| `parcel`, runs within the limits | 0 of 3 | 2 of 3 |
| `overload`: the peak, thousands a second | 174, 239, 231 | 245, 241, 253 |
| Served at three times that peak, in percent | 56, 66, 80 | 42, 82, 65 |
| Seconds until the latency is normal | 6.0, 0.2, 0.4 | 1.0, 7.4, 0.2 |
| Wait in all three benchmarks, s | 351, 19, 3.5 | 4.7, 4.5, 1.9 |

Which of `parcel`'s limits the failed runs missed was not recorded.
