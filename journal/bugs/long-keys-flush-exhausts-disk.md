# Deleting long keys from a full disk made the node exit

**Found by** an independent model, on real processes.

**Symptom.** On a volume of 384 MiB with keys of 4,000 bytes, a flush of the sweep's deletions failed with `no space left on device`.

**Cause.** The allocator took a memtable's size for the most that its flush writes. A table's index has a key for each block, and cannot shorten one between two versions of a key, so 4.4 MB flushed to 6.7 MB.
Three more writers had no allocation: Pebble's manifest grew to 128 MiB before its replacement, that replacement lists the bounds of all tables again, and the log kept up to 16 spare segments, which is a small volume's whole reserve.

**Fix.** Each batch also counts what it can add to indexes. The manifest is replaced at a quarter of the space for cleanup, and the size of its list counts as taken. A full disk keeps one spare segment.

**Options.** Counting every memtable twice was rejected on paper: with memtables of 128 MiB, it would pause a node before it is full.
A compaction's blob file still cannot fail, but needs no rule. Pebble ends it with its table, whose target size includes the values, and the write of that table fails.

**Tests.** `TestFlushWritesNoMoreThanTheDeferredBytes`, `TestManifestStaysWithinTheSpaceForCleanup`, `TestSurplusSparesReturnTheirSpace`.

**Cost.** One more pass over the keys of each batch.
