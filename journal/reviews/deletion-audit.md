# What a node deletes, and on what evidence

The list comes from a search for every removal of a file, range deletion, destruction of a replica and retirement. It rests on reading the code, not on new fault runs.
The rows that cite only a rule were taken from that [rule](../../docs/protocol-rules.md), without tracing each caller.

## Replicas

| Site | Evidence of another copy |
| --- | --- |
| `destroyReplica`, after the replica has applied its departure | The remaining voters have committed that entry, and all before it |
| `destroyReplica`, after any other removal, or `ObserveDescriptor` with a newer shard | None, so the keys stay as a remainder (S9). That needs cluster version 3 |
| `dropAbsorbed`, and `loadReplicas` for a merged shard | No key is deleted: the left shard owns them (S2) |
| `loadReplicas`, if the stored descriptor omits the node | That descriptor is committed |
| The installation of a Raft snapshot | S5 and S9 |
| `deleteServedRemainders` | A newer shard without this node has answered a read of the span |
| A rebuild's `DestroyShard` of the survivor | No key is deleted: the new shard owns them (S8) |

## Files

| Site | Evidence of another copy |
| --- | --- |
| `DeleteQuarantined` | `isNodeEmpty`: no descriptor lists the ID, the directory has no gap, and every shard serves. The ID must also be silent |
| `CreateStorage`, for staging directories | The identity records no storage, so they have never served |
| `moveDirectory`, if the target exists | It [deletes nothing](../bugs/move-deleted-its-source.md) |
| The engine's staging directory, and an aborted value file | Nothing refers to them |
| A Raft log's group, and its segments | A durable tombstone, or S5 |
| Segments outside the log's manifest | None [starts with a new write](../bugs/outdated-log-manifest.md), and that manifest is saved again first |
| A value file | Its live values are copied, the new pointers are flushed, and no view pins it |
| Tables that Pebble's manifest omits | The manifest's checksums, and its [synced length](../bugs/truncated-manifest.md) |

## Node IDs

| Site | Evidence that no shard needs it |
| --- | --- |
| `retireEmptyNodes` | `isNodeEmpty`, and [no request can still add a replica](../bugs/retired-node-received-replicas.md) |
| `declareLost`, by an operator or after a quarantine | Answering nodes hold a majority of each shard, and have [stored a reservation](../bugs/concurrent-declarations.md) |
| A rebuild | None: the operator accepts the loss (S8) |
| `Quarantine` | It only renames. The ID stays valid until `declareLost` passes |

## Open

No fix was tried for these, for lack of time.

- The original directory of a moved one-node cluster serves alone after the cluster has grown. Without `--join` it knows no peer, and its disk is that of a node that was only stopped.
  No local check can tell the two apart after a reboot. Calls from the cluster to its former addresses would shorten the error, but not behind a partition.
- Two nodes that get their volumes back at once can [hide replicas of one shard](../bugs/volumes-hide-replicas.md). Nothing is deleted.
- An unresolved request to add a learner expires after a minute at the controller. It was not checked that a leader cannot act on it later.
