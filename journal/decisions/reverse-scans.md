# Reverse and keys-only scans

## Routing

Requests are routed by one key, and the exclusive end of a span has no last key below it. Routing by "the shard before this key" would have
changed the router, admission and redirects. Instead the client sends the start of the last cached shard as the key. If that shard has
since split, it returns only its route, and the client moves right. Without that step, 7 of 100 random seeds fail.

## The engine

Backwards, a key's versions arrive oldest first, so the visible one is known only after the iterator has passed it. The scan keeps a lazy
handle to its value, which reads no blob file. After five versions of one key it seeks instead. It pauses at each swept version as a forward
scan does, with the limit inverted. It does not use the remembered runs of deleted keys, which serve the head of a queue.

`BenchmarkScanPage`, 1,000 items of 1,000 bytes, three runs on a shared machine:

| Page | Forward | Reverse |
| --- | --- | --- |
| With values | 0.76 to 0.89 ms | 0.83 to 0.86 ms |
| Keys only | 0.27 to 0.29 ms | 0.31 to 0.37 ms |

`BenchmarkScan`, a forward scan, alternated 14 times on one busy core: 11.9 ms at best and 16.0 ms in the median before, 12.1 and 16.0 ms after.

## The checker

The checker identifies a put with an unknown outcome by its value. A keys-only item has none, so it may show a version above the last
known one only while the key has such a put.

## Oversized multi-gets

A multi-get of 1,000 values of 4 MiB took 1.0 to 4.1 s to be refused, because 256 gets were in flight before the first returned. Cancelling
them would not stop the nodes from reading and sending 1 GiB. A get now returns only the length of a value above its share of the limit, and a
second round fetches such values if the sum fits. The refusal takes 4 to 7 ms.
