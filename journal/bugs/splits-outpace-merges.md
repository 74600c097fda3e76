# A drifting range split faster than it merged

**Found by** an independent model: 10,000 hot keys that moved by 1,000 a second took three nodes from 3 to 92 shards in 280 s.

**Cause.** Such a range splits every 2 s, and a node took part in one merge in 5 s, because each flushes its engine.
Also, a cold shard was paired with its left neighbour even if neither could move to the other's nodes, and then never merged with its right one.

**Fix.** A node starts up to eight merges together, and then waits for 5 s as before. A pair that cannot merge is skipped.

| With `--merge-delay 20s` | Before | After |
| --- | --- | --- |
| Shards in the timed model, after 5 and 10 minutes | 131, 250 | 40, 39 |
| Shards on three real nodes, after 80, 120, 160 and 200 s; one run each on a shared machine | 30, 44, 64, 81 | 29, 31, 30, 36 |

**Tests.** `TestMergesKeepUpWithADriftingRange` and `TestNeighbourOnOtherNodesDoesNotPreventAMerge` fail without the fix.

**Cost.** More merges hold their shards' requests at the same time. None of the 800,000 requests of the real run failed.

**Not reproduced.** Nine machines went from 76 to 174 shards with a constant number of keys. Their retained versions nearly doubled the data, so splits for size may explain most of that.
