# Deleting a range by ordinary tombstones

**Problem.** Removing a prefix needed a scan and a delete of each key by the caller, which loses a write that arrives between the two.

| Option | Result |
| --- | --- |
| A range tombstone (reasoned) | It is atomic within a shard and takes constant time. Every reader, sweep, checksum, watch and backup would have to interpret it |
| Each leader scans and deletes by itself (reasoned) | It saves sending the keys twice. It needs a read task that proposes writes, its own rate limit, and cluster version 4 |
| Scan at the deletion's timestamp, then delete on condition (reasoned) | The deletion fails once the watermark passes that timestamp, unless it holds a snapshot, which keeps its own garbage |
| Scan the present, and delete each version at or below the timestamp on condition of that version (chosen) | It needs no snapshot and no rule in the shard but the [bulk write](bulk-loading.md), and works by single deletes before cluster version 4 |

Each page reads above the deletion's timestamp, so no write at or below it can follow in the keys that the page has covered. The first page takes a timestamp that is fresh in all shards of the range, and later pages ask one shard.
A page in which some deletes fail still succeeds, with a token that returns to the first of them. An error therefore keeps its meaning, and a rate limit only shortens pages.

An empty bound is refused instead of meaning no bound, because `--start "$UNSET" --end x` would delete more than was meant.

One run deleted a million keys in 11.4 s, on three nodes of a machine at a load average of 70, with 26 µs of the nodes' CPU for each key.

## Checking it

A response has no timestamp for each tombstone. The simulator and `chaos` therefore scan first, delete at that scan's timestamp, and record each scanned version as a conditional delete with an unknown outcome.
The checker then reports any tombstone on another version, and a second scan must show no version at or below the timestamp.

## Not built: a retention for one tenant

It needs shard boundaries that never merge around the tenant, since a watermark applies to a whole shard, and samples of the safe point that cover the longest retention.
