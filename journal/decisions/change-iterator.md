# Finding the changes without visiting every key

**Problem.** A scan with `since` stepped over every key: 338 ms for an empty poll of a million keys, and 14.5 s for an incremental backup of 30 million without a change.
A watch needs the same search to catch up. The goal was 1,000 changes among 10 million keys in 100 ms.

All figures are from a 32-core virtual machine at a load average of 40 to 110, so elapsed times are upper bounds.

## The search

| Option | Result |
| --- | --- |
| The garbage index (reasoned) | It is in write order, and a split gives the right half only records to scan again |
| A second index by timestamp (reasoned) | It doubles the keys that each write stores, and every split would have to divide it |
| A Pebble block property with each block's interval of timestamps (chosen) | See below |

The feared trap was that a filter skips the block with a Pebble deletion, and so shows a swept version. It cannot occur within the interval, because the property depends only on the stored key, which a deletion shares with its version.
`TestFilteredChangesAgreeWithFullIteration` fails at once if the property ignores deletions. Outside the interval the filtered iterator is wrong in both directions, so each key's state at `since` comes from a second, unfiltered one.

Versions are stored newest first, and a watch needs them oldest first. The forward cursor looks one version ahead, and only a key with several changes gets a backward iterator with bounds. A page can therefore end inside a key.

`BenchmarkListChanges`, with 10 million values of 64 bytes and 1,000 scattered overwrites:

| Where the changes are | With the property | Without |
| --- | --- | --- |
| In the memtable, or flushed | 0.4 to 0.8 ms | 3.5 to 5.3 s (by the scan with checksums) |
| Compacted into the last level, one in each of 1,000 blocks | 23 to 60 ms; 45 to 78 ms for the slowest of each run | 3.4 to 7.2 s |

| Cost of the property, in alternating runs | With | Without |
| --- | --- | --- |
| CPU of the load with its flushes and compactions, µs a key | 3.53, 2.93, 2.91 | 3.43, 2.97, 3.10 |
| Index blocks, bytes a key | 1.31 | 0.90 |

The CPU cost is below the noise. The indexes grow by 44%, which matters once they outgrow the block cache. An interval in milliseconds would save about a quarter of that (reasoned, not built).
A memtable has no property, so a search steps over the span's unflushed writes. Tables of earlier releases are read whole, in bounded pages, until a compaction rewrites them.

## The checksums of exports and backups

An incremental export or backup proves its base by a [checksum of all keys](backup-continuity.md) at `since`. The filter alone therefore gained them nothing.

| Option | Result |
| --- | --- |
| A running sum in the shard's state (reasoned) | Each write would read its predecessor, on followers too, and a split would visit every key |
| Sums in the table properties (reasoned) | Range deletions and relocated values make them inexact |
| The newest write as a witness (reasoned) | A tombstone is swept, and its absence then proves nothing |
| The lineages that [cursors](scan-cursor.md) use (reasoned) | They grow with the shards, so they do not fit `--since-checksum`, and end at the watermark, which a backup's exact snapshot outlasts |
| Each node caches the sums that it has computed (chosen) | No format, message or result changes, so released clients gain too. The first scan after a restart or a move visits every key |

The cache has disjoint segments of about 10,000 keys, each with a timestamp and a sum. The sum at another timestamp differs only by the keys that were written in between. A segment is used if its timestamp is still readable, and if it was
added before the reader opened its view. It is computed again after about 10,000 changed keys, which bounds its size. A sum cannot be divided, so if a segment's changes exceed a page, that segment is visited in full.

| | Every key | Cached |
| --- | --- | --- |
| The benchmark's scan with checksums, changes flushed | 4.7 to 8.9 s | 22 to 37 ms |
| The same, compacted | | 45, 48, 101 and 137 ms |
| `backup` of 1,000 changes among 3 million keys, three nodes | 1.16 s and 2.1 s of the nodes' CPU, once after a restart | 0.10 to 0.32 s and 0.1 to 0.3 s, in seven runs |

**A wrong guess.** The cache needs the same replica each time. The first rule took the candidate at the shard's ID modulo their number, but the router sorts the candidates by latency. A test of 20 scans found that, and the rule is now a rendezvous hash.
