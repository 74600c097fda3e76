# Rebuilding a shard that has lost its majority

## Problem

With two of three disks gone, the only remedy was a new cluster. Meanwhile backups failed, and new tenants landed on the dead span.
`cluster declare-lost` refuses such nodes on purpose, so they could not even be removed.

## Options

None of the rejected ones was built; they failed on paper.

| Option | Outcome |
| --- | --- |
| Force a one-voter configuration on the survivor, as etcd's `--force-new-cluster` does | Clients keep the route with the highest term, which the survivor may not know. An ID that was merged away has tombstones on other nodes. A survivor that missed two splits may have to become two shards |
| Copy the survivor's data into a fresh shard through the client API | Needs a second owner for the span during the copy, and takes time in proportion to the data |
| **A new shard ID over the survivor's data, in place** | One engine batch, like the right half of a split. The rule that a newer overlapping descriptor supersedes an older one already removes the leftovers, also after a crash |

## Decisions

- **Spans** come from the replicas of all nodes: each key goes to the replica with the highest generation. That is why every node that is not
  named must answer. A silent one could hold a newer replica, or complete a majority that would then serve beside the new shard.
- Creating an empty shard over live data would be the worst mistake, and a shard that moves between two nodes' answers could look like a gap.
  So the plan must come out the same twice, and the controller checks it against its directory.
- **The log's tail is committed.** A write is acknowledged once the survivor has logged it, and the commit notice travels only with the next
  message. Without this step the last write before the failure was lost (`S8-log-tail`). The price: a survivor that was cut off may hold an entry that a later
  leader replaced. It first stopped before any change of members; [the review](../reviews/storage-review.md) showed that this lost writes.
- **The floor** is the highest clock and ceiling of all nodes, taken after the longest lead that a ceiling can have (about 5 s). Waiting is simpler than adding
  that lead, which would make sessions wait on every other shard. It also outlasts the leases.
- **The generation** is the floor in milliseconds. The highest known one plus a margin fails when a rebuilt shard is itself lost with all replicas.
- **Fences** are recomputed: every ID up to the last that has no name, or whose deletion has begun.

## Left out

The catalog is not rebuilt: a survivor that missed entries would reuse tenant, shard and node IDs. Lost nodes that are in fact running behind a partition
keep serving the clients on their side. Once restarted they cannot, because they cannot verify their clocks alone.
Nine scripted scenarios passed 40 seeds each. The random simulation came with [the review](../reviews/storage-review.md).
