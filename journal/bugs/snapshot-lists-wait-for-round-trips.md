# Lists of snapshots passed at one for each round trip

**Found by** an independent model that tested [the limit on concurrent lists](concurrent-lists-exceed-memory.md), which caused it.

**Symptom.** At 60 ms between the nodes and 50 lists a second, 303 of 400 timed out on a healthy cluster.

**Cause.** A list held its turn while a majority confirmed its first read.

**Fix.** That read precedes the turn.

**Test.** `TestSnapshotListsDoNotWaitForEachOthersRoundTrips` fails without the fix. `TestSnapshotListsAreLimitedAndBlockNoOtherCaller` now delays the scan instead of that read.
It thereby lost the case of a warm cache, which `TestListFromAWarmCacheCopiesSnapshotsOnlyWhileAdmitted` covers.
