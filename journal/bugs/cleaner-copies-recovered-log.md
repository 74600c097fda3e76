# After a restart, the cleaner exhausted a full disk

**Found by** a developer who repeated the script for [a node that was down with a full disk](full-node-refuses-snapshots.md).

**Symptom.** A full node with a volume of 512 MiB restarted with about 100 MiB free. In two of seven runs it exited with `ENOSPC`. In four others its free space fell to 12 MiB or less within a second.

**Cause.** Most value files are hard links to segments of the log, and a running node holds each until the log drops its segment. After a restart all counted as sealed.
The cleaner copied one file at a time and deleted it, which freed nothing while the log had the other link. It continued until the log's first truncation.

**Fix.** When the log opens, it holds the value files of its recovered segments. It finds them among the newest files by their first sector, which has a sequence number.
The hold only delays the cleaner. Whether the log may overwrite a segment is decided as before.

**Rejected on paper.** A file's link count would also include an operator's hard links, and the simulated file systems have none.

**Test.** `TestCleanerDoesNotCopyFilesThatTheRecoveredLogShares`. In six runs of the script, the free space never fell 8 MiB below its value at the restart.

**Without the fix,** the test fails.

**Cost.** A start reads up to three sectors for each segment of the log.
