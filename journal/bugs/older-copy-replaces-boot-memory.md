# After an older copy has run, a node of two is refused on its newest directory

**Found** by an independent model that tested [the refusal of older copies](rolled-back-node-of-two-serves.md).

**Symptom.** Both machines reboot. One node starts first, on an older copy, and exits once its peer is up. Its newest directory then exits too, with an error that called it old. No data is lost.

**Cause.** With the peer down, the older copy opens its store, which writes its run into the boot memory. The newest directory lacks that run.

**Not fixed.** Ignoring a boot memory that confirms no shard was rejected on paper. Such a record does not show that the next directory is the newest:
a copy without a sole voter passes the check and replaces the record, so any older directory would pass after it. The peer's witness lags, so it does not refuse every older directory either.

The error and the runbook now say to delete the boot memory if the directory is the newest.

**Test.** `TestNodeOfTwoOpensItsNewestDirectoryAfterAnOlderCopyHasRun` is expected to fail.

**Later.** Fixed with [the redesign of unreplicated clusters](../decisions/unreplicated-clusters.md).
