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
- The planned rate of 5,000 deletes a second for a node would miss 14,000 on fewer than three nodes, or with skew. It is 16,000. Leaders reserve their batches in turn, so one shard's backlog delays another by one batch.

## Other decisions

- `expires_at=1900000000` is a valid timestamp in 1970, and would delete the key at once. Only the years 2000 to 2149 are accepted, which excludes Unix times in all four units.
- A node of cluster version 3 ignores the field and would keep the key forever. The client therefore asks a shard for the version before its first expiry. A backup with expiries has format 3 for the same reason.
- The checker adds, for each put with an expiry, one delete with an unknown outcome that is invoked at the earliest permitted moment. Its existing rules then find an early or returning key. It must tolerate the offsets of healthy clocks, so the scenarios check single wrong clocks without any tolerance.
