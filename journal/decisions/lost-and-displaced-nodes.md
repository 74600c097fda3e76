# Lost and displaced nodes

## Problem

On five nodes, two replicas of a shard were stopped, and empty nodes started at their addresses. Each join retired the old ID for good. The
originals then quarantined intact data, and the shard was gone. The simulator had only ever wiped a disk, and never brought one back. With a fault
that does, at least 18 of the first 200 seeds failed on the old code.

The restart rule added a second need. A replica may wait for every other member, so a member that is gone must be nameable and removable, also
when the catalog is one of the waiting shards.

## An empty node at a used address

| Option | Result |
| --- | --- |
| Retire the old ID at the join | The bug |
| Treat the old ID as merely down | Safe, but a wiped node waits for `--repair-delay`, a minute, instead of about 3 s. Not built |
| Refuse the join while a shard of the old ID lacks a majority | The check races with a second failure that follows the join. Not built |
| Retire it provisionally, until no shard lists it | Chosen. The planner is unchanged, and the final step is the one that ends a decommission |

A returning original displaces its successor in turn, so the directory that was used meanwhile can return too. A delayed report must not swap the two,
so a displaced node needs a higher start count, or silence at the address.

Mounting two volumes at once still hides two directories that may have received replicas of one shard. Nothing is deleted, and either can be started again.
The simulator's fault lets only one of its two empty directories take snapshots, because it discards both.

## Lost IDs

The set only grows, so it needs no consensus: announcements and reports carry it, and each node stores the union. `IsLost` reads the stored copy, so
no node stops waiting for an ID that it could forget in a crash. Pushing to three random peers does not reach everyone, but a node that waits for a
peer keeps exchanging, and one that cannot report exchanges every 10 s.

| Check before a declaration | Result |
| --- | --- |
| The voters that are not lost are a majority | With B and C down it accepts B. If C is the dead one, B's return quarantines the second replica. Rejected |
| The voters that answer are a majority | Chosen. Two destroyed nodes that share a shard cannot be declared, but that shard needs a restore anyway |

The first version made an ID lost as soon as its node had quarantined it. That was wrong: with one node down, a second that booted on an old *copy*
gave up the ID of its current disk too, which then quarantined itself. `TestOldCopyDoesNotRetireAnIDThatAShardNeeds` failed on that version. The node now
runs the operator's declaration for its former ID, until the check passes.

The audit of the other paths found one more deletion. A second quarantine of one ID found its target name taken, took that for a crash in the middle of the
rename, and removed the source.

## The status without the catalog

| Option | Result |
| --- | --- |
| Each node describes only its own replicas | At 600 nodes, the node that is asked rarely holds a waiting one |
| The client asks every node | It may reach only its endpoints |
| One node asks every other, and feeds the answers to the controller's own data structure | Chosen. The counts, the remedies and the check are written once |

Programs take a successful status for a working catalog. The survey therefore starts after 2 s, and replaces the error only if a shard waits.

## Standalone nodes

Whether a sole voter may serve alone cannot be on its disk, which is what may have been rolled back. `--join` is outside the disk. Another spelling of the
node's own address is recognized by exchanging with it, so the controller repeats that exchange before it admits a second node.
