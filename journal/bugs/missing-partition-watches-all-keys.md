# The consumer of a missing partition watched all keys

An independent model found this on real processes. `watch --partitions 4` wrote one file for a tenant with one shard, and exited with 0.
A missing cursor file means a new watch, so the other three consumers got every key: 100 puts gave 400 events.

The command now fails unless it can write every file, also when a signal ends it first. A missing file whose name ends like a partition's is refused, which covers one that was lost.
The cost is that a new watch cannot have such a name. Empty partitions were rejected: they need a cursor without spans, whose watch has no shard to learn its tenant's deletion from.

Test: `TestMissingPartitionIsRefused`.
