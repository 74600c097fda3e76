# Testers of `4d6a9338`, and of the first fixes of cluster version 5

Each tester was an independent model with one narrow part, for 20 to 45 minutes, on real processes. Each find has a file in `bugs`.

| Build | Part | Finds | What held |
| --- | --- | --- | --- |
| `4d6a9338` | The core | A stale get below a retry record; a repeated failure below its cause | 351,904 recorded operations had one violation, which fits the second find. Its record was not kept |
| `4d6a9338` | Clients and connectors | HAProxy repeated a gRPC write; a transaction's own write lost its expiry; a cancellation's code | 8,771 Python operations, 1,563 Node.js transactions and 44,322 Go results |
| `4d6a9338` | The operator's tools | Seven, among them a backup that another mount deleted, and a listed snapshot that a node deleted | 1,661 snapshot scans and 1,729 exports of changes under 575 signals; 21 rebuilds |
| Fixes | The core | Four, of which three were regressions | 191,408 operations under 96 faults, a third of them beside the released build |
| Fixes | Restores and imports | Seven, of which two were losses from one regression | 49 rollbacks under changes of controller; 151 restores from a versioned bucket |
| Fixes | Late requests and clients | Four, of which three were regressions | 136,222 calls through both proxies; 9,660 delayed or duplicated calls of the clients |
| Fixes | Admission and watches | Six, of which one was a regression | 229,056 writes; 180 of 180 damaged exports were refused |
| Fixes | Full disks and membership | Three: an incomplete fix of two declarations, a regression before the upgrade, and a limit | 420,218 writes under 206 faults, with 35 prunings |
| Fixes | Status, slow disks, and the fixes of the finds above | Two regressions: an import that fails beside a busy key, which is open, and a rollback that started after its request | The recorded histories under 89 faults; 1,705 puts under stalled disks; 60,000 gRPC puts in bursts |
| Fixes | The approvals of a loss, and pruning before the upgrade, for 13 minutes | Two regressions of the approvals, of which one is open and one partly fixed | 4,847 writes beside a full voter that was killed three times |

The testers of the fixes found 28 bugs in about two hours of fixes, so a fix that no tester has tried should not be trusted.
No tester has tried the refusal of an approval after a restart.

**Leads.** Three simultaneous rollbacks of a tenant all failed in 77 of 161 rounds, and no success had wrong data. A watch's hold of 20 s expires during a longer outage of a shard; nobody tried that with a short retention.
At cluster version 4, a snapshot that does not shrink may take a full node below the floor for deletes: its free space fell from 33 to 22 MiB of 192.

**Unresolved.** In one run of 166,094 writes, an atomic batch with an idempotency key applied again 11.8 s after its first call. The run varied the retention between 4 and 12 s, so that probably was a repeat after the retention. The record was deleted before anyone could confirm it.

## Changed tests

A model that had not written a change compared it with `4d6a9338`, by reading. The others were as strict.

| Test | Verdict | Outcome |
| --- | --- | --- |
| The rolling upgrade | It lost two checks of watches around version 4 | `checkFullStop` has both now |
| `TestDeficitOfBytesRefusesOnlyTheTenantsWrites` | Weaker, which hid a regression | The assertion is in `TestPutsOfAFullTenantLeaveTheWriteQuotaToItsDeletes` |
| `TestPrunedReplicaAnswersNothingUntilItHasASnapshot` | It no longer checked the refusal after a restart | It checks both |
| `TestPartialUploadsDoNotDeadlock` | Its bound includes the new reserve for uploads | Kept, as a cost of that fix |
| `TestHoldKeepsACursorBeyondTheRetentionAndFollowsIt` | It waits 5 s before it counts snapshots | Kept, because earlier cursors now keep their hold |
| `TestRebootedNodeServesBesideAPeerWhoseDiskHangs` | It has six nodes. Three still wait, as beside a dead node | Kept; the manual states that wait |
| `TestRolledBackClusterStartsANewWindow` | It needs `backup start` after the rollback | Kept, with an upgrade step |
| `TestDriftingRangeSpreadsWithinTenSeconds` | Weaker: it requires the mean of 20 seeds | The limit for each seed is marked as a known issue. It failed in 8 of 24 seeds on `4d6a9338` too |
| The safeguard `E1-fenced-tenant` | Weaker: it removes two checks together | `E1-pending-fence` removes the first alone, and a new test catches that |
| `TestFailedOpenStartsNoCompaction` | Narrower: it no longer counts the operations on tables | Kept. It still fails without its fix |
| `TestWatchEndsOnANodeThatIsCutOff` | Slightly weaker: one shard keeps answering on that node | Kept, because a node that reaches no shard now ends the watch by another rule |
| `TestRevocationSurvivesRestartBesideOutdatedCatalogReplica` | It allows `unavailable` for a while, and any success still fails it | Kept |

`TestOlderEngineDoesNotAbsorbAShardWhoseFreezeItLost` stopped catching the removal of its safeguard, because only 9 of 24 schedules replay the shards in the harmful order. It now runs 20 seeds, which include the former three.
