# A node could not start on a volume without free space, and a failed start could panic

**Found by** independent models, on real processes.

**Symptom.** Each start failed on `identity.tmp`, although it would have deleted obsolete files a moment later. One start panicked in Pebble with `integer divide by zero`.

**Cause.** A start writes the identity and the engine's manifest before it deletes anything. After an error, Pebble's `Open` closes its file cache, but leaves its scheduler running, which then starts a compaction.

**Fix.** The data directory has a ballast of two log segments, at most 32 MiB. A start deletes it if less than that is free, and the node allocates it again once the disk has space.
Any failed file operation within Pebble's `Open` suspends that call, which keeps its lock, and the engine returns the error.

**Options.** Deleting obsolete files first does not help a node that has none, and needs Pebble's manifest before Pebble is open. Wrapping Pebble's scheduler is not possible, since its constructor is private.

**Tests.** `TestBallastLetsANodeStartOnAFullVolume`, and `TestFailedOpenStartsNoCompaction`, which shows the panic without the fix.

**Cost.** Up to 32 MiB of each volume.

**Limit.** If another program has also taken the space that was reserved for the memtables, and the replay needs more than the ballast, the node exits again at its first flush.
