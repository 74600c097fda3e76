# A trial of the changes since `b6f5f55`

An independent model, which wrote none of the product, tried commit `a5bcb7c` for lost writes and wrong answers. It used unchanged programs as separate
processes, through HTTP, gRPC, the Go client and the CLI. The machine was overloaded by other work, so the trial judged answers and no speed.

No run lost an acknowledged write or returned a stale current read, apart from the operator's sequence in find 5. The five finds below were found by an independent model.
Each was shown at least twice, and each passed with its trigger left out. This file describes them as they were at that commit.

## Finds

### 1. A history after a restore claims to be complete since timestamp 0

Put a key three times, take a backup, and restore it into a new cluster. The key's history has one version and `"complete_since": "0"`, and the CLI prints no
closing line. A read at one of the three timestamps is refused with `below_watermark`, so the cluster knows that they are gone.
The API promises the value at `complete_since` and every later version.

`fetchHistoryUntil` reports the shard's watermark, which is still 0. The end of a restore is enforced outside the shard, and does not reach that field.
Without the restore the history is complete, and after a rebuild the field is right.

### 2. A power loss on the consumer's machine can leave a deleted key in its copy

`scan --cursor-file` renames the new cursor into place and does not sync the directory. Its comment says that the previous cursor only repeats changes.
That is wrong, because a scan returns net changes:

1. With cursor C1 saved, a key is put. The next scan prints it and exits with 0, and the consumer stores it.
2. The power fails, and the file holds C1 again.
3. The key is deleted. It is absent both at C1 and now, so no later scan mentions it.

The trial kept the file on an ext4 image, and took a copy of the mounted image as its state after the power loss. With a sync of the directory after the command, the copy was right.

### 3. A rollback to disks from before `cluster upgrade` issues IDs again

Copy all disks at cluster version 3, run `cluster upgrade`, and create a tenant and a snapshot. Restore the copies, run `cluster upgrade` again, and create another of each.
Both pairs had tenant ID 2 and snapshot ID 1, and the release of the undone snapshot removed the new one. The manual promises that a rollback issues neither ID again.

`raiseIDFloor` runs only when a controller starts, and does nothing at version 3. The activation of version 4 does not call it.
With copies from after the upgrade, the IDs differed. A copy before an upgrade that cannot be undone is a likely one.

### 4. Alternating restarts keep a revoked token valid on cut-off nodes

Two of five nodes were cut off with `--max-token-table-age 15s`, missed a revocation, and refused the token in time. They then restarted together, and after that one of them
restarted every 5 s in turn. Both still accepted the token 45 s later. The manual says that a restarted node takes the age from its peers, and that the age counts from a common restart.

After the common restart no node has a `completeAt`, and `startedAt` is not passed on, so each later restart begins at age 0. With only the common restart, or only the alternating ones, the token was refused.
Each node must restart within the limit, so at the default this needs a crash loop.

### 5. The released build starts the original of a moved node

A sole node at cluster version 3 was retired with `node move`, and its copy served at the new address. The original then started with the build of `b6f5f55`, which ignores the pending move.
Both acknowledged writes, and the original lacked the copy's. The manual says that the original cannot serve beside a copy. This build refuses the original.
It needs a move that is combined with the upgrade, and the former machine starting its former program.

## What held

| Aim | Trial | Result |
| --- | --- | --- |
| Current reads and all other promises | The history recorder of earlier trials: 5 nodes for 3 minutes with faults that start at splits, merges and moves, and 3 nodes for 4 minutes with its default faults | 266,088 acknowledged writes, and no violation. Its rule for `invalid_argument` first reported the new refusal of idempotency keys by name, and was changed to allow that for re-created tenants |
| The same on a secured cluster | A new checker over HTTP, in which each key has one writer. 5 nodes for 150 s with pauses, partitions, kills, reboots, drains, splits and clocks 600 ms apart | 5,745 writes, 26,663 reads, 199 cursor scans and 236 histories, all right |
| A rolling upgrade | That checker on 3 secured nodes from `b6f5f55`, with one node downgraded once, and with faults between the steps | 9,589 writes and 17,245 reads, all right |
| The multi-get | One writer advanced four keys of separate shards in order, beside three readers, with pauses, drains and splits | 0 wrong of 17,729. The released build had 129 wrong of 21,549 |
| Cursors | A rollback of all disks, a re-created tenant, a restore, a rebuild, and an exact snapshot beyond the retention | Each was refused or answered as documented |
| Idempotency keys | A repeated delete after a re-creation, two re-creations and `restore --tenant`, as a delete, a batch, an atomic batch and through the CLI | Refused by name, and the first result with the former ID |
| A pair of `b6f5f55` | A rolling and a cold upgrade under writes with kills and reboots, then a third node | No write was missing |
| The pair's second node | Its disk from before the migration, with the first node up, down or rebooted, with a third node, and without `--join` | No stale read |
| A sole node's move | A copy without `node move`, and the original after it, from both builds' directories | Refused by this build |
| Cut exports | Prefixes of an export at every fifth byte and around each line's end, and every subset of its four lines | Only the whole file was accepted, with or without its last newline |
| URLs | Several schemes and `-`, as arguments, flags and a variable | Refused in place of a directory |

`backup user@host:/backups` and `backup host:backups` still exit with 0 and create local directories, and `--cursor-file -` creates a file named `-`.

## Limits of the trial

- The general checker did not detect the released build's multi-get bug in 2,023 calls, because its writers pause. The separate trial above was written for that reason.
- A pause was `SIGSTOP`, which does not stop the monotonic clock. No trial froze a clock, which is the case that separates probes from leases.
- A kill kept the page cache, so the nodes lost no unsynced write.
- The secured runs used HTTP and the CLI only.
