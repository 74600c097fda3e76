# A catch-up of the backup ended in a gap, or never

Found by an independent model, in three forms. After an outage of 12 s with `--max-lag 20s`, a catch-up of 16 s got a gap. With a new controller every 8 s, 256 MiB were uploaded for 64 MiB of changes, without progress. And 33 GiB under keys of 4 KiB made a manifest of 260 MiB, whose refusal was retried without end.

**Cause.** The whole backlog was one round with one manifest, and the hold counted from the last complete round.

**Fix.** [Partial manifests](../decisions/partial-manifests.md), each of which renews the hold. The sections of a full backup have the same bound. Below cluster version 5 an oversized manifest ends its round.
The first case now has no gap, and the second caught up with 80 MiB of uploads.

**Test.** `TestOutageJustBelowMaxLagLeavesNoGapAfterASlowCatchUp`, `TestCatchUpContinuesAfterEachChangeOfTheController` and `TestUploadIsDividedIntoManifestsOfBoundedSize`.

**Cost.** A new field in manifests, from cluster version 5. Cleanup waits for a slow backup as long as it progresses and no disk is low, and otherwise a flush interval and 5 s longer than before.
