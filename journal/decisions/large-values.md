# `parcel` with 6.5 KiB values

## Problem

The goal is 4,000 operations a second per core. At that rate 3 to 5% of the requests failed, with no core above 77%. The guess was that the one disk of the 18 nodes binds.
That was half right: the disk sets the write latency, but the flood throttle turned slow syncs into failures. **The goal is still missed.**

## Method

`79d9ad1` has the counters, the switches and the driver, `bench/experiment/measure.py`; `b244b07` removes them. There were three rigs, all on 32-core EPYC virtual machines:

| Rig | Shape |
| --- | --- |
| Full | The default 18 nodes on an otherwise idle machine, for 45 s after 25 s. One run of each variant |
| Six | Six nodes at 4,000 a core, for 22 s after 15 s, on a disk that fault tests also used |
| Memory | 18 nodes on 9 cores at 1,800 a node, on tmpfs, with an exponential delay in each log sync. It counts bytes and failures; its latencies are not results |

On a new virtual machine the first buffered write ran at 0.35 GB/s, and later ones at 1.5. After the first two full runs, each machine therefore wrote and freed 32 GB of memory before it measured.

## Profile and roofline

At 4,000 a core, clients write 111 MB/s, and the three replicas store 334. One full run, with the corrected throttle and separated imports:

| Source | MB/s | Per byte of a replica |
| --- | --- | --- |
| Raft log | 369 | 1.10 |
| Flushes | 344 | 1.03 |
| Compactions | 43 | 0.13 |
| Blob rewrites | 29; about 60 once they have begun, after 50 s | 0.09 |
| Snapshots | 6 | 0.02 |
| **The device, with file metadata** | **810** | **2.4**, or 7.3 per byte of a client |

| The idle device, with `dd` | Measured |
| --- | --- |
| 6 GiB of new files, `O_DIRECT` | 1.5 GB/s (1.2 to 1.6) |
| Overwriting 512 MiB, buffered, with a sync | 2.0 to 2.4 GB/s |
| A synced write of 4 KiB, of 64 KiB | 0.13 to 0.16 ms, 0.18 to 0.20 ms |
| Deleting 512 MiB, which discards the blocks | 48 to 65 ms |

A value is written at least twice on each replica, so bandwidth alone allows 9,000 a core, and 7,400 with the measured bytes. The bytes are 21% above that floor, and 3,000 a core is a third of the roofline.
But the device has one queue, which also takes 9,000 log syncs a second, among 23,500 write requests. It is never idle. A log sync takes 0.6 ms on average with six nodes,
and with eighteen 1.2 ms at 3,000 and 1.2 to 2.3 ms at 4,000.

Each of five full runs at 4,000 also had periods of 5 s or more in which that mean was about 10 ms or far higher, mostly while the device wrote no more than before. The host probably causes them; that is not established.
Six nodes meet the latency limits at 4,000, with a write / read p99 of 10.4 / 4.3, 10.5 / 4.2 and 10.9 / 4.2 ms. Those runs end before blob rewrites begin.

CPU does not bind. An operation takes 176 µs against computed floors of 35 and 95, and the busiest node uses 72% of its core. Workers are 23%, socket writes 14%, compactions 10%,
the log's sync 9%, socket reads 7%, cache misses and scans 5%, flushes 5%, and sweeps 3%. System calls are 35% across these.

## The throttle mistook a large tenant for a flood

On 18 nodes, unlike three, the largest tenant can make three quarters of one node's load. Seventeen of its puts are the 128 KiB in progress that [counted as a flood](../measurements/overload.md#one-tenant-floods). When the disk slowed:

1. Other tenants were slow, so the throttle halved the window, down to 16 KiB. That did not help them.
2. The tenant's requests queued for seconds. The queue counted as bytes in progress, and so confirmed the flood.
3. The controller saw a congested node and moved replicas. Snapshots rose to between 32 and 96 MB/s, and compactions to between 116 and 322, which slowed the disk further.

The snapshots were found first, and taken for the cause. The memory rig showed that they are 1 to 3 MB/s without a delay.

A flood now also needs 16 MiB of requests a second, or 128 MiB of pages and large values read (`a6e10ce`). A core's whole goal is 11 to 13 MB/s in those units, at either value size.
A larger minimum window was rejected without a trial, because it would weaken the throttle for real floods. So was a higher share, because balancing moves other tenants off a hot node.

| Three alternating runs | Before | After |
| --- | --- | --- |
| Memory rig, mean delay 8 ms: refused requests | 27,315, 50,272, 32,743 | 0, 0, 0 |
| The same: write p99, ms | 1,556, 2,949, 2,458 | 65, 72, 66 |
| The same: snapshots, MB/s | 29, 6, 7 | 2, 0, 0 |
| `flood --cores-per-node 2 --rate 10000 --duration 8s`: the others' write / read p99 | 20.0 / 8.6, 19.7 / 9.7, 38.4 / 17.9 | 17.7 / 7.2, 24.1 / 10.1, 16.6 / 9.0 |
| The same, beside the bulk load | 13.1 / 4.2, 16.6 / 8.3, 11.9 / 5.4 | 16.6 / 6.6, 16.4 / 7.0, 13.1 / 5.8 |
| Six nodes, 1 KiB, 8,500 a core: µs an operation | 93.9, 95.4, 103.1 | 95.3, 97.9, 103.8 |
| The same: write / read p99 | 9.3 / 3.9, 8.8 / 3.8, 18.9 / 8.1 | 9.2 / 4.0, 20.2 / 7.9, 21.8 / 9.9 |

In the last two rows the CPU rose with every run, whichever the build, so they neither show nor exclude a cost of 1 to 2%. They include the [scan's read-ahead](scan-read-ahead.md).
A bulk load may cost the others a few milliseconds more. A node too slow to serve 16 MiB a second no longer throttles writes or small reads.

## Attempts at the bytes and the device's time

None was kept.

| Attempt | Result |
| --- | --- |
| Move a snapshot's values to blob files in its first compaction | Memory rig, GB that compactions wrote in 60 s: 1.9, 3.4 and 1.8 without, 6.1, 5.5 and 5.6 with |
| `sync_file_range` releases the scheduler slot | Six nodes, write / read p99: 11.4 / 4.2, 10.6 / 4.1 and 11.7 / 4.0, against the figures above. The read p99.9 fell from 12.9, 15.0 and 14.9 to 11.0, 13.2 and 11.1; one write p99.9 rose from 20 to 54 |
| Overwrite obsolete blob files, to avoid allocation and discard | With 128 MiB of spares, 58% of the blob bytes reused a file, which computes to 6% of the device's time. 3% of the requests still failed, with the old throttle. One full run |
| Blob garbage ratio 0.4 | Rewrites fell from 13 to 3 MB/s on three nodes on tmpfs, which is 7% of all bytes. One run. It costs disk space, which is at its goal's limit, as spares would |
| Rewrite no blob file younger than 45 s | 14 MB/s against 13. One run, with spares |
| The first four together, with the corrected throttle | 797 MB/s at the device and a write p99 of 721 ms. One full run |

The first row is a real cost left in place. Pebble cannot ingest blob files, and a compaction keeps an imported value in its table, so every later compaction copies it.
The only way found to separate it rewrites all values of that compaction. At 3,000 on the full rig that lowered later compactions from 83 to 29 MB/s in one pair of runs,
with fewer snapshots too, so it may repay itself over minutes. It adds its writes just when replicas move.

Not tried: keeping values only in the Raft log. That would halve the floor, and needs a log with its own garbage collection.

## Result

`parcel --value-bytes 6656 --rate N` at `0df729e`, 60 s each, with the first two rates alternating. Bold runs met all limits, and no request failed in any.

| Per core | Write / read p99, ms | µs an operation |
| --- | --- | --- |
| 2,500 | **16.1 / 9.6**, 18.2 / 10.5, 17.9 / 10.8 | 264 |
| 3,000 | 18.7 / 10.5, **16.4 / 9.7**, 20.5 / 13.2 | 229 |
| 4,000 | 199 / 20.5 | 173 |

The old code had 18.9 / 12.2 in one run of 45 s at 3,000, so a higher rate within the limits is not shown. The read p99 decides, and hardly depends on the rate. Its cause was not traced.

Three more runs at 4,000 had the corrected throttle and some of the attempts. In them 0, 0.3 and 1.5% of the requests were refused, with syncs at up to 12, 11 and 38 ms over 5 s.
The throttle still engaged in the last two.
