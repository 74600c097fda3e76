# After a Raft snapshot, blob file rewrites exhausted the disk

**Found by** an independent model that tested [the limit on shrinking snapshots](shrinking-snapshot-exhausts-disk.md).

**Symptom.** A follower with a volume of 1 GiB installed 329 MiB of 900-byte values, which left 128 MiB. It exited with `ENOSPC` within seconds, and every start failed.

**Cause.** Pebble's events showed five blob file rewrites of up to 26 MiB each, whose inputs were not deleted. A full disk rewrites files that are nearly all live.
By reading, Pebble's collector of table statistics pins the inputs while it reads the snapshot's range deletions. Each start began another rewrite, and failed before it had deleted them.

**Fix.** On a full disk, rewrites wait while the outputs of those whose inputs still exist exceed a quarter of the free space. `ReclaimSpace` resumes them. No limit on snapshots has changed.

**Test.** `TestBlobFileRewritesWaitWhileAReaderPinsTheirInputs`.

**Measured** on three processes. Before, the node exited in 3 of 4 runs; in one, 119 MiB were then added, and it started and freed its space. With the fix it recovered in 2 of 2, with at least 84 MiB free.

**Cost.** One flush for each call of `ReclaimSpace` while rewrites wait.

**Open.** With a peer down and 30 MiB less, the node kept running in 2 of 2 runs, but stayed full with the replaced data on its disk. Another independent model freed it by adding 8 to 16 MiB.
By reading, each compaction needed over half of the free space. `TestFullDiskFreesTablesThatWereWrittenWithMoreSpace` shows that refusal, and is expected to fail.
A start still needs free space before it deletes obsolete files, which has no test. Pebble's compactions of tables [do not check the free space](catch-up-compactions-exhaust-disk.md).
