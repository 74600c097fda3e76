# Snapshots that hold only what they see

## Problem

A snapshot stopped the watermark of its shards, so they kept every later version, of other tenants too. At 200,000 writes of 1 KiB a second,
the base of a nightly incremental backup would keep 18 TB.

## Result

One node and one shard with two tenants of 2,000 random values of 6.5 KiB (13.3 MB each). One tenant is held while every key of both is
overwritten ten times. The figures are the engine's table and blob files after 25 idle seconds, from one run each.

| Snapshot | While held | After the release |
| --- | --- | --- |
| None | 29.4 MB | |
| Exact | 43.1 MB | 27.6 MB |
| Ordinary | 292.6 MB | 29.0 MB |

Throughput was not measured. A read now loads the watermark atomically, and a shard's state has one more integer.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where a shard stores its holds | In its state, which every batch rewrites: 135 KB for 9,000 holds | One key for each. An entry carries only the difference |
| A leader with an outdated safe point | Intersecting its holds with the shard's. That is safe for one shard, but a merge could drop a tenant's renewal of a cluster's hold | The state has the safe point's version, and an older one changes nothing |
| The holds of a merged shard | The union. The side with the lower watermark lacks those between the two watermarks | The freeze takes them from the safe point, because the merge can still abort then |
| Finding the garbage of an ended hold | A rescan costs in proportion to the data. An index in key order costs in proportion to the versions of all holds | An index by shard, timestamp and key |
| The catalog | Stopping its watermark keeps a version of its root for every second | It holds every hold's timestamp |
| A deleted tenant | Waiting for every earlier hold keeps the short-lived tenants that a backup's base cannot see | The fence has `created_at` |

## Faults avoided by reading

- A rescan that resumes inside one key cannot tell from the holds whether an earlier step kept a version, because that hold may have ended. It looks at the stored versions before it removes a tombstone.
- A release that is swept at the old watermark takes the held version for the key's newest, and leaks it. It waits for the shard's stamp, which takes up to one retention period.

## Limits

- The catalog first kept one version of the safe point's record for each held timestamp: about 1 GB for 9,000 holds. [The review](../reviews/storage-review.md) removed that.
- The usual random seeds end about when a watermark first passes a snapshot, so `TestHoldSeeds` runs four times as long. Its first 1,500 seeds had 2,434 merges and no wrong answer, wrong refusal or leaked version.
  Three failed other checks. A current read by a deposed leader was a fault of the monitor, which took a relay for the server. For a timestamp an hour ahead,
  see [one node of two](cluster-time.md#one-node-of-two). The third has not recurred. By reading, a delayed registration from a node's former disk can displace an ID
  that holds no replica yet, which loses nothing. It was a rejoined node whose ID was retired.
