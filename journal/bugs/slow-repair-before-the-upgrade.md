# Small shards are repaired slowly before `cluster upgrade`

Found by an independent model, as a regression of [the shared flush](../decisions/small-snapshots-as-batches.md). After a rolling upgrade, an emptied node got 400 shards in 40 s, against 12 s with the previous release.

**Cause.** The flushes were up to 512 ms apart at every cluster version. Only from version 5 does an answer let the sender start more transfers during that wait, so each sender completed four for each flush.

**Fix.** The flushes have no interval before version 5. The 400 shards then took 10.7 s, against 11.0. Sending the answer earlier would not help a sender of the previous release, which ignores it.

**Test.** `TestSmallSnapshotsDoNotWaitBetweenFlushesBeforeTheUpgrade`: 80 shards take 2.5 simulated seconds instead of 6.9. The simulator can now start a cluster at an earlier version.

**Cost.** Until the upgrade, few snapshots share a flush, so a catch-up deepens level 0 more than it does afterwards.
