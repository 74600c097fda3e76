# The tails of `parcel`

## Problem

After [rounds](../decisions/batching-rule.md) and [value files](../decisions/value-files.md), three-core nodes took under 50 µs for an operation, but missed the latency limits by a factor of five.
Reads and writes were equally late, which pointed away from replication. A node's own histogram had a read p99 below 16 ms while the generator reported over 100.

## Method

An idle 32-core virtual machine ran two half rigs side by side: three nodes of three cores, or nine of one, with 491,520 keys, one generator, a retention of 10 s,
and 16 s measured after 24 s. **Each row is one run.** Differences below 3 µs or 3 ms are within the noise. Shares of a profile are from a busy machine, whose latencies were useless.

## What was kept

| 15,000 a second on each of nine cores | µs | Read p50 / p99 | Write p50 / p99 |
| --- | --- | --- | --- |
| With the new cache, before the rest | 47.5 | 2.6 / 76.8 | 12.8 / 102.4 |
| The generator collects less, two runs | 47.6, 47.6 | 2.4 / 11.3, 11.1 | 11.7 / 25.9, 24.6 |
| And the pacer sleeps while a goroutine is runnable | 51.9 | 2.2 / 7.9 | 10.5 / 19.7 |
| And two workers on three cores | 52.6 | 1.8 / 6.7 | 9.1 / 17.7 |

**The generator** started 4,096 or more goroutines in each process. Every second, a collection scanned their stacks for 30 to 60 ms, and all callers waited in mark assists.
It now starts workers on demand, and the benchmark gives it a heap ballast; the two were not measured apart. This corrects the measurement and is no gain of the store, so every comparison below gives the old version the same generator.

**The cache** had four objects for each key, and was nearly all that a node's collector marked. With one, a mark phase takes 29 ms instead of 77 at the median, and 2% of the CPU instead of 5.8%.
Its own effect on the p99 was not measured. Values in large shared chunks would leave nothing to mark, but one unsent response would pin a whole chunk.

**The pacer** yielded through the network poller, which suits one core. With three, a flush, a sweep and a scan can hold all scheduler slots, and a slot that finds its own goroutine
ready in the poller never steals. In a trace, the socket writers waited 3.7 ms at the p99 behind the worker that had woken them; with the sleep, 1.6 ms.
It also slows compactions. At 80% of the CPU they fell to 8% of a profile, and gets that miss the cache rose from 5% to 14%, probably through a deeper level 0.

**Billing** could fall short unnoticed: one run scanned 366 bytes an operation instead of 700, and the rows above did not record it. The benchmark now has twelve scans a process
instead of four, and a run below 95% misses. With twelve, the old pacer gave a p99 of 11.5 / 25.9 at 700 bytes, and the new one 9.0 / 20.7 at 668.

## What failed

| Attempt | Result |
| --- | --- |
| Poll every 150 µs, without the sleep | 50.4 µs, p99 10.6 / 26.1: no gain |
| Separate values from 128 bytes on | 50.0 µs, p99 13.4 / 32.3; on one core 10.0 / 25.6 against 6.7 / 16.3. Flushes and compactions fall from 26% to 15%, and the cleaner takes 14% |
| A level 0 threshold of 16 | 49.8 µs and the same p99; on one core 9.1 / 24.6. Sweeps and gets lose most of what compactions gain |
| The same at 12, without compactions for dense tombstones | 45.7 µs against 46.7 at 17,000 a core |
| Huge pages for `malloc`; also for the Go heap | 49.2 against 51.9 µs; 45.7 against 46.7. Not worth an unpredictable resident size |
| No compression of key blocks | Compactions 10.8% against 11.4% |
| A predecessor table of a twelfth of the memory | Sweeps 12.1% against 14.3%, for 17 MiB less cache |
| Pause only one background task at a time | Compactions get 16% instead of 9%, but the p99 is 15.5 / 37.9 against 9.0 / 20.7 |
| Rounds at most 0.7 ms apart, with one worker | 52.7 µs and 6.7 / 17.9, like a second worker. Not tried on one core, so not kept |
| Separate values only from 2 KiB on | `kv`: 336,300 a second against 335,200 |

## The disk's limit at 6.5 KiB

At 8,000 a second per core, syncs stalled for 5 s and a third of the requests were refused. The cause is the virtual disk. Four `dd` processes with `O_DIRECT` and `O_DSYNC`
write 900 to 1,700 MiB/s for 12 to 14 GiB, and **300 to 400 MiB/s from then on**. Under `parcel` the device shows the same step, and later reaches about 570.

That rate needs 670 MB/s for the three copies alone, and 1,200 at 1.8 bytes a byte. One such disk for all six nodes therefore permits 2,500 to 4,000 a second per core, and loading the keys uses up the burst.
Below that rate, traces show syncs of 8 to 11 ms while the cleaner deletes files. Recycling its packed files as segments would avoid some deletions, and was not built.

## Result

Three alternating runs of 60 s on a 32-core virtual machine, `763c283` against `11d02b0` with the same generator fixes. **The host was busy from the second new run on:**
the cores waited for it 35, 4 and 2,552 s in the old version's rounds, and 5, 734 and 599 s in the new one's. No rate met the limits in three of three.

| `parcel`, a second per core | Build | µs | Write p99 | Read p99 | Billed bytes | Met |
| --- | --- | --- | --- | --- | --- | --- |
| 9,500 on 18 nodes (`--rate 171000`) | Old | 97, 94, 81 | 16.1, 13.4, 1,737 | 6.8, 5.6, 1,704 | 544, 608, 560 | 0 |
| | New | 71, 71, 73 | 16.9, 17.9, 25.3 | 7.4, 8.1, 10.0 | 700 | 2 |
| 12,500 on 6 nodes (`--rate 225000`) | Old | 67, 66, 52 | 22.5, 28.9, 105 | 8.5, 8.5, 51 | 700, 699, 530 | 0 |
| | New | 60, 59, 60 | 16.1, 60.9, 22.0 | 7.4, 9.2, 9.0 | 697, 670, 542 | 1 |
| 3,000 at 6.5 KiB (`--rate 54000 --warmup 35s`) | Old | 192, 201, 256 | 303, 2,228, 4,915 | 29, 1,032, 3,441 | 684 to 703 | 0 |
| | New | 152, 138, 151 | 201, 225, 123 | 6.5, 12.7, 5.5 | 701 | 0 |

With a generator that does not stall, the old version nearly reaches 12,500 too, so at 1 KiB the store's own gain is 11 to 26% of the CPU.
At 6.5 KiB the old version refused 0, 246,000 and 902,000 requests, and the new one 0, 1,492 and 0. It wrote 1.91, 1.72 and 1.86 bytes a byte.
Its space was 1.97, 1.96 and 1.90 of the live and retained data, or 1.74, 1.74 and 1.68 of the live and unswept.
One run of 15 s at 20,000 a core on 6 nodes took 40.6 µs, with a write / read p99 of 49 / 18 ms and only 394 billed bytes.

| Command | Measured in the same rounds |
| --- | --- |
| `kv --rounds 1`, third run | 534,200 a second at 18.3 µs with 3,072 clients, against etcd's 28,600; both within the limit |
| Its first two runs, ended after 200 s in their search | 358,200, and 579,800 then 346,400, none shown to be within the limit. etcd's fastest were 33,500 and 33,700 |
| `kv` of `3daed79`, 768 clients, once | 197,100 at 50.2 µs |
| `latency --rounds 1` | Put 0.88, 0.92, 1.04 ms against etcd's 1.17, 1.22, 1.30. Get 0.18, 0.19, 0.21 against 0.66, 0.69, 0.74 |
| `overload --duration 15s --load-processes 3 --max-calls 30000`, once | 84% of a peak of 234,300; 944 MiB; 3 handoffs; **recovery in 7.2 s**, where it was 0.6. Three runs on a busy machine had 77, 68 and 96%, and 7.8 to 8 s. The cause is not known |
| `flood --rate 10000 --duration 8s --warmup 4s --keys 50000`, once | The others' p99 is 19.7 / 10.4 ms beside a flood of 87,900, and 12.0 / 5.8 beside a bulk load of 10,300; no failed request |
