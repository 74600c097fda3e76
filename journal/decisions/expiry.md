# Expiring keys by a tombstone from the leader

**Problem.** Deleting delivered parcels after some days needed a second index and a sweeper in each application. Expiry deletes data because of a clock, so it falls under promise 4, while clocks may differ by 750 ms and step by hours.

## What ends a value

| Option | Result |
| --- | --- |
| Reads hide a version whose expiry is at or below their timestamp (reasoned) | It is exact to the millisecond and writes nothing. But a client's timestamp or a failover raises the timestamp of every current read, and so expires keys early. Watches, incremental backups, checksums, conditions and the sweep would all have to interpret it |
| The leader writes a conditional tombstone (chosen) | Nothing else changes its meaning. The key stays readable until then |
| The same, and a get or a condition that meets a due key first commits the tombstone (planned, not built) | It hides a delay that is normally a tenth of a second, and less than the clocks' skew. A read would then need a majority's disks, and a scan would still disagree with a get. Reads return `expires_at` instead |

## Whose clock

`model/expiry.pml` came first. It passes with one wrong clock and no tolerance (1.6 million states), and with three wrong clocks and the bound at each end of a TTL (5.3 million). Each of these has a counterexample:

| Mutant | Counterexample |
| --- | --- |
| The leader's clock alone | A leader that is fast within the bound is verified, and early |
| The high-water mark | A client or a floor raises it |
| A TTL counts from the put's timestamp, **as planned** | A slow leader stamps the put, and the key lives too briefly although a right majority ends it. The start now needs a majority too: the lowest time that a majority's clocks cannot have passed |
| The last heartbeat of a silent peer counts | Two clocks that were wrong at different times form a majority |
| A majority without the leader's own time, or an unverified leader | Two members with one large error decide. The leader's time is the one that the whole cluster has checked, and that holds through a step of all clocks |
| No condition on the version; no search after an election | A later put is deleted; an expiry is forgotten |

The plan used the measured offsets for the end of a TTL. The wall clock in the last heartbeat is simpler and needs no assumption about the monotonic clock, for at most 100 ms more delay. The start needs an upper bound, so it does use the offsets.

With two of three clocks ahead, a key does expire before real time: by up to 173 ms in a run with clocks at ±300 ms. Waiting out the bound as well would remove that, but add 750 ms to each expiry on healthy clocks.

## Finding the due keys

| Option | Result |
| --- | --- |
| An index by shard and time (reasoned) | One more write and delete for each key, and code in splits, merges, snapshots, purges and rebuilds. It reads only due keys |
| A field in the version's key, a block property and a heap of the nearest expiries (chosen) | No stored structure to maintain. With expiries in random key order, each search reads all of the shard's expiring keys, once for about 25,000 deletes |

- The optional fields of a key's suffix have 16, 8 and 4 bytes, so the suffix's length identifies them, and no new kind was needed. A tombstone with the field is an expiry.
- Pebble omits an empty block property, so a block without expiries has no additional byte. The cache appends an expiry to the value, so its entries keep their size.
- The table of predecessors cannot reconstruct a key with an expiry. It records such a version as unknown, and the sweep seeks.
- A shard that never had an expiry has no flag, and never searches. Without the flag, every election would read the memtables, and all tables of earlier builds.
- A heap that only keeps its nearest entries never ends for a million keys with one expiry: each search drops them all again. So due entries are never dropped, and the search pauses until they are deleted.
- A key whose TTL is renewed leaves an entry for each put. Those that the cache shows to be overwritten are dropped before they count toward the rate.
- A node deletes at most 5,000 keys a second, as measured below. Leaders reserve their batches in turn, so one shard's backlog delays another by one batch.

## Measurements

`bench parcel --nodes 6 --cores-per-node 2 --shards 40 --memory 512MiB --keys 100000 --tenants 1000 --rate 20000 --duration 15s --expiry-rounds N`, on tmpfs, with cores that other work shared at a load average of 35 to 75.
**No run met the latency limits, with or without expiries**, so these show delays and large effects only. Each line is one pair of runs.

| Expiring keys | Node's rate | Worst delay | More server CPU | Current read p99, without and with |
| --- | --- | --- | --- | --- |
| 14,000 a second in 16 tenants | 16,000 | 436 ms | 13% | 22 and 30 ms |
| The same | 16,000 | 428 ms | 5% | 22 and 18 ms |
| The same | 16,000 | 433 ms | 7% | 21 and 21 ms |
| The same | 5,000 | 445 ms | 6% | 15 and 53 ms |
| 14,000 a second in one tenant | 16,000 | 522 ms | 19% | 13 and 20 ms |
| A million at once | 16,000 | 15 s | 28% | 14 and 105 ms |
| The same | 16,000 | 14 s | 52% | 16 and 606 ms |
| The same | 5,000 | 50 s | 25% | 21 and 31 ms |

The first choice was 16,000, so that one shard could reach the goal alone. That was wrong: when all nodes ran at that rate, other tenants stalled for up to a second, from about 6 s into the burst. The cause was not found; the engine's write delay is the first suspect.
At 5,000 that stall was absent in one run, but 14,000 a second needs leaders on at least three nodes. A rate that follows the engine's backlog could have both. The 53 ms at 5,000 comes from one second of 128 ms, which was not explained either.

`BenchmarkOverwrites` without expiries took 22 to 29 µs of CPU a write before, and 23 to 34 µs after, in three alternating runs. That noise hides any difference. Such keys cost a test of the suffix's length in each decoding and compaction, and no stored byte.

## Other decisions

- `expires_at=1900000000` is a valid timestamp in 1970, and would delete the key at once. Only the years 2000 to 2149 are accepted, which excludes Unix times in all four units.
- A node of cluster version 3 ignores the field and would keep the key forever. The client therefore asks a shard for the version before its first expiry. A backup with expiries has format 3 for the same reason.
- The CLI of `b6f5f55` exported and backed up expiring keys without their expiries, and succeeded (found by an independent model). A later incremental backup by the new CLI passed its checksum and did not repair that, because the server computes the checksums, so the restored keys never expired. A note in the changelog was the first answer, but a forgotten scheduled job reads none. All its copies scan with checksums, so a shard now refuses such a scan if the page has an expiring value and the request lacks `accepts_expiries`. Refusing every earlier client would have broken plain reads, and clusters without expiries.
- The checker adds, for each put with an expiry, one delete with an unknown outcome that is invoked at the earliest permitted moment. Its existing rules then find an early or returning key. It must tolerate the offsets of healthy clocks, so the scenarios check single wrong clocks without any tolerance.
