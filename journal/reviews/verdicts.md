# Verdicts on the problems known at commit `4d6a9338`

This page has each loss, wrong answer, crash and security hole that the project's own records listed at that commit. The bugs that testers have shown since have their own files in `journal/bugs`.
A model checked each row against the code, the manual and the journal, and that its tests exist. It ran only the tests of its own fixes.

A *marked* test is [expected to fail](../../docs/testing.md#known-issues). The [last section](#unsettled) has the problems that got no verdict.

## Loss

| Problem | Verdict | Test or argument |
| --- | --- | --- |
| A late range deletion without `at` deletes later puts | [Fixed](../bugs/late-range-deletion.md) | `TestLateRangeDeletionSparesLaterPuts` |
| A failed import's late write overwrites later writes | [Fixed](../bugs/failed-import-overwrites-later-writes.md) | `TestImportReplacesEarlierWritesButNoLaterOne`. Any other write with an unknown outcome may still apply later, as that code states |
| Two declarations of lost nodes together remove a majority | [Fixed](../bugs/interrupted-declaration-returns.md) | `TestInterruptedDeclarationHasNoLateEffect`, `TestPartialApprovalDoesNotOutlastASecondDeclaration` |
| A pending declaration retires a node that has returned | [Fixed](../bugs/pending-declaration-retires-a-returned-node.md) | `TestRestartedApproverRetiresNoReturnedNode`, `TestLateApprovalRetiresNoReturnedNode` |
| A copy of an approver's disk from between its reservation and its approval aborts a recorded declaration | [Open, with no fix found](../bugs/unverified-approver-keeps-a-declaration-pending.md) | Marked: `TestApproverRolledBackToItsReservationAbortsNoRecordedDeclaration`. That disk equals the one of a node that crashed then, whose answer must abort the declaration, and the only witness is cut off |
| After a restart of five nodes, a rebuild may lose more than its shown plan | [Fixed](../bugs/shown-plan-is-forgotten.md) | `TestShownPlanSurvivesARestartOfAllNodes` |
| Nothing syncs the ancestors of a data directory | Fixed | `TestOpenSyncsExistingAncestors`. The unreadable parent of a backup's directory cannot be opened, and so cannot be synced |
| A late request moves a replica to a retired node | Not a bug | The node can become a voter, but its exit is then the failure of one of three: `TestLateAdditionOfARetiredNodeLosesNoWrite`. By reading, an unreplicated cluster's leader and controller are one process, which the node cannot reach separately |
| After a reboot, a shard's only voter serves an older copy of its disk | Impossible | Without boot memory or a second replica, its state equals that of a node that stopped at the copy's time. `TestRollbackOfTheFirstOfTwoNodesIsAConsistentRestore` shows that it is consistent |
| A rollback of all disks, or of a virtual machine with its memory, is not detected | Impossible | Nothing that the nodes can read has the later state. `declare-lost` beside a copied disk likewise discards the only witness |
| The copy of a sole node serves beside its original | Impossible | Neither knows a peer, and each has the state of a node that was only stopped or moved, which must serve |
| A rebuild loses late writes, applies refused ones, or keeps part of a transaction | Impossible | Only the lost majority knew which entries had committed. The command needs `--accept-data-loss`, and its plan states the time from which that applies |
| Nodes that are only cut off keep serving after a rebuild | Impossible | No message reaches them, and a majority must serve without the catalog. If any node hears them, the rebuild is refused: `TestNodeThatSendsHeartbeatsIsNotDeclaredLost` |
| The loss of a majority of the catalog's disks needs a restore | Not a bug | The promise covers the loss of a minority. A rebuild of the catalog would be a new feature |
| A truncated engine manifest is accepted if `SYNCED_LENGTH` is missing or torn too | Not a bug | It takes independent damage to two files. A power loss can tear that record, so refusing it would stop intact nodes. `TestOpenRefusesATruncatedManifest` covers the manifest alone |
| A backup without its newest manifest is one flush shorter | Impossible | The store is then exactly as it was before that flush |
| The backup's status does not show a damaged older object, and a stop uploads no last round | Not a bug | The status reports what was uploaded. Only reading the store finds damage, and `--verify-only` [now reads all of it](../bugs/verification-skips-older-generations.md): `TestVerificationCoversEveryGenerationAndDeletedTenants` |
| With most of a shard's clocks ahead, a key expires early | Not a bug | Clocks within `--max-clock-skew` count as right, and [the guarantee](../../docs/guarantees.md#4-cleanup-removes-no-live-data) has that bound. `TestWrongClocksAndTimestampsExpireNothingEarly` covers larger errors |

## Wrong answer

| Problem | Verdict | Test or argument |
| --- | --- | --- |
| The status counts serving shards as unavailable | [Fixed](../bugs/serving-shard-counts-as-unavailable.md) | `TestShardServesIfAVoterFollowsALeaderThatHasNotAnswered`. The runs on hundreds of machines were not repeated |
| The status under a leader of `457dfda` misses a stopped node, and the metrics miss a cut link between followers | [Fixed](../bugs/metric-and-history-miss-outages.md) | That build is refused as a peer. `TestMetricCountsTheUnderReplicatedShardsOfTheStatus`. `/readyz` describes only its own node |
| A changed value passes an export's check | [Fixed](../bugs/export-checksum-omits-values.md) | `TestNoFlippedBitChangesAnExport`. A cut file that a filter has rewritten equals a shorter input, and so cannot be detected |
| A restore overwrites a setting that the operator has changed | [Fixed](../bugs/restore-overwrites-operator-settings.md) | `TestIncompleteRestoreIsNeitherBackedUpNorReconfigured`, and `TestRestoreOfATenantKeepsALimitSetAfterItAppears` for one tenant below 16,384 limits |
| A rollback of all disks issues tenant, snapshot and token IDs again | [Fixed](../bugs/tenant-id-is-reused-after-a-burst.md) | `TestIDsAreNotIssuedAgainAfterARollback`, `TestIDsOfABurstAreNotIssuedAgain` and `TestIDOfAnUndoneTokenRevokesNoOther`, after `cluster upgrade`. If the clocks go back too, no node can know the later IDs |
| A repeat after the retention applies again | [Fixed](../bugs/late-attempt-beyond-retention.md) | `TestWriteIsRefusedOnceCleanupHasPassedItsFirstAttempt`, for a caller that names its first attempt. A handle that is opened anew by name addresses the new tenant on purpose |
| A node of cluster version 3 ignores a cursor's flag, so a scan omits a delete | Fixed | Such nodes are refused as peers. `TestEarlierCursorReportsAKeyThatWasPutAndDeleted` |
| A rebuild of over 2,200 shards with long bounds stops half done | [Fixed](../bugs/rebuild-of-moving-shards.md) | `TestRebuildDoesNotCommitTheLogOfAShardThatMovesBetweenAnswers` covers its probable cause. One run with 3,188 of 4,096 shards had neither refusal, and on four shared cores completed after one timeout |
| A rebuild's plan lists a healthy shard that is leaving a joint configuration | Not a bug | By reading, the rebuild commits that shard's log and does not replace it. The plan overstates the loss |
| Timestamps follow most clocks if those are wrong for over 64 s, or at a common start | [Impossible](../bugs/brief-clock-error-reaches-timestamps.md#what-no-node-can-detect) | The nodes see the same as after a correction or a downtime. The order of writes holds |
| Two small zones that restart inside a partition stamp with their wrong clocks | [Impossible](../bugs/refuted-clock-in-partition.md) | They are a quorum with only their wall clocks, exactly as after the loss of the large zone, when they must serve |
| A read with `consistency=lease` is stale after a frozen monotonic clock | Impossible | Without a round trip, only that clock shows the time that has passed. The default is safe: `TestLeaderWithAFrozenClockServesNoStaleReadByDefault` |
| `unchecked_since`, an earlier client's `Since`, or an unsaved cursor misses a rollback of all disks | Impossible | The request has no evidence of the undone writes. A saved cursor has it: `TestScanSinceDetectsARollback` |
| `import` stores the items of an earlier build's `scan -o json` as base64 text | [Impossible](../decisions/export-markers.md#items-of-a-scan) | Such a line equals, byte for byte, a record of an export whose key is that text. Today's items are refused: `TestImportRefusesBase64ItemsOfTheAPI` |
| A backup by the CLI of `b6f5f55` omits quotas and tenants' retentions | Not a bug | That program predates those settings, and writes the backup itself |
| A current scan across shards shows a later write without another session's earlier one | Not a bug | A scan [promises](../../docs/guarantees.md#3-reads-are-exact) the order of timestamps, and its result is exact at its own. A multi-get gives the real order |
| A process that has just started answers a read below the status's watermark | Not a bug | The answer is exact. That figure is the safe point for an idle shard, and a read that was refused stays refused: `TestRefusedReadIsNeverAnsweredLater` |
| An in-place rollback is not atomic | Not a bug | It consists of ordinary writes, as the manual says. A failed one reports its failure, and writes nothing more: `TestCanceledRollbackWritesNothingMore` |

## Crash or hang

| Problem | Verdict | Test or argument |
| --- | --- | --- |
| A node cannot start on a volume that another program has filled | [Fixed](../bugs/start-on-a-full-volume.md) | `TestBallastLetsANodeStartOnAFullVolume`. A running node still exits if a write fails |
| An I/O error in Pebble's `Open` panics | [Fixed](../bugs/start-on-a-full-volume.md) | `TestFailedOpenStartsNoCompaction` |
| gRPC errors that a client does not read take unbounded memory | [Fixed](../bugs/unread-grpc-errors-exceed-memory.md) | `TestClientThatReadsNoErrorsCannotStartMoreCalls` |
| A slow follower queues the entries of all its leaders | [Fixed](../bugs/slow-follower-queues-all-entries.md) | `TestSlowWorkerQueuesABoundedSizeOfEntries` |
| Four stalled tenants block a Node.js client | [Fixed](../bugs/stalled-tenants-block-nodejs-client.md) | `TestNodeJSCallQueue` |
| A Node.js call waits without a bound under sustained overload | Not a bug | It waits behind the program's own calls, and only while those complete, so that a burst succeeds. In an outage it fails: `TestNodeJSCallQueue` |
| A read that hangs in a file takes its whole timeout | [Fixed](../bugs/hung-read-takes-its-timeout.md) | `TestHungReadCountsAsAStall`, `TestLeaderWithAHungReadTransfersBesideSlowDisks` |
| With `--repair-delay 3s`, a change of leader on a slow link repeats a copy | [Not a bug](../bugs/leader-change-on-a-slow-link-discards-a-copy.md) | The receiver's reports miss a new controller for over 5 s, so it is down for longer than that delay. None of 8 runs with 10 s or the default repeated the copy |
| Merges abort on nodes that are starved of CPU time | [Not a bug](../bugs/merges-abort-with-slow-flushes.md#starved-nodes) | None aborted with 7% of a core or more. With 3 to 5% many did. In the two runs whose starvation ended, all completed within 40 s of that. No time is promised for a merge |
| Raft snapshots take the last free space, and the node exits | [Fixed](../bugs/snapshots-exhaust-disk.md) | `TestSnapshotReservesSpaceBeforeItWrites`, `TestCompactionFailsIfItsBlobFileDoesNotFit` |
| The catalog's entries have no floor of free space | [Partly fixed](../bugs/catalog-exhausts-disk.md) | `TestCatalogRefusesAdditionsWithoutSpaceForDeletes`, `TestFullCatalogOnlyLowersARetention`. An operator's snapshots still have none |
| The log of an idle node takes the last free space | [Fixed](../bugs/idle-log-exhausts-disk.md) | `TestIdleLogFitsBelowTheLastFloor` |
| The log's replay needs the reserve, which another program has taken | [Reproduced, and no fix found](../measurements/suspected-crashes.md#the-replay-on-a-filled-volume) | The replayed writes need space that the volume does not have. The node exits with that cause, and starts with all its data once there is space, as the runbook says |
| A killed node exceeds its memory when it starts | [Not reproduced](../measurements/suspected-crashes.md#memory) | At most 204 MiB at `--memory 256MiB`, in 15 starts. No real cgroup limit was tried |
| Lock records have no budget on a node | [Not reproduced](../measurements/suspected-crashes.md#memory) | Only the transactions that were admitted when their primary shard failed keep locks |
| Large requests exceed `--memory 256MiB` | [Not reproduced](../measurements/suspected-crashes.md#memory) | At most 245 MiB |
| An in-place rollback exceeds `--memory 256MiB` | [Reduced, and open](../bugs/rollback-exceeds-memory.md) | Marked: `TestRollbackBesideABackupStaysWithinMemory` |
| At cluster version 4, a snapshot that does not shrink takes a full node below the floor for deletes | [Reproduced, and not a crash](../measurements/suspected-crashes.md#floors) | It lasts for one transfer, and a higher floor would keep more nodes full |
| A leader's own large puts take a small volume below the floor of replication | [Not a bug](../measurements/suspected-crashes.md#floors) | The node stayed above the floor for deletes |
| Puts are refused when the cleaner of value files falls behind | [Not a bug](../measurements/suspected-crashes.md#floors) | The result is `disk_full`, and puts resume by themselves |

## Security

| Problem | Verdict | Test or argument |
| --- | --- | --- |
| A write applies after its token's confirmed revocation | [Fixed](../bugs/revoked-token-overwrites-later-write.md) | `TestRevocationIsConfirmedOnlyAfterTheWritesOfItsToken`. A node that restarts forgets its attempts |
| One tenant fills the limits of relays and directory requests | [Fixed](../bugs/tenant-fills-relays.md) | `TestOneTenantLeavesRelaysAndDirectoryRequestsToOthers` |
| Clients with an outdated CA or a revoked token delay new callers | [Fixed](../bugs/outdated-ca-blocks-handshakes.md) | `TestOnlyConsecutiveFailedHandshakesMakeAHostShareItsTurns`. Their first attempts look like anyone's |
| A flood of TLS handshakes closes valid connections from its address | [Open](../bugs/handshake-flood.md) | Marked: `TestHandshakesCompleteBesideAFloodFromTheirAddress` |
| Many reconnecting clients of one tenant exceed its rate of handshakes | [Partly fixed](../bugs/handshakes-of-one-token.md#large-fleets) | `TestHandshakesOfALargeFleetAreLimited`. At an address that several tenants share, a handshake has no known owner before its key exchange |
| A flood without credentials fills the budgets of gRPC health calls and of unknown tokens | Impossible | Nothing tells those calls from valid ones. Known tokens use other memory: `TestCallsWithoutATokenLeaveMemoryToOthers`. A node also learns a new token without a lookup |
| A group of nodes that is cut off accepts a revoked token for up to `--max-token-table-age` | Impossible | No message reaches it, so it can only choose how long to serve. That flag is the choice: `TestCutOffGroupRefusesTokensAtTheMaximumTableAge` |
| A node certificate can write to an unissued tenant ID or the catalog, or split to a merged shard's ID | Not a bug | A node's key [permits everything](../../docs/security.md), as does an unsecured node. The controller takes a new shard ID from the catalog for each split |
| During a restore, an `admin` token can write to an ID with another key group rule | Not a bug | That role may fill any tenant. No tenant ever gets the ID, which the caller must invent. Otherwise it is refused: `TestAdminCannotWriteToATenantIDWithAnotherGroupRule` |
| With TLS, a Python fork hangs [in a signal handler](../bugs/fork-in-signal-handler-deadlocks.md) or [during a thread's exit](../bugs/thread-exit-hangs-forked-child.md) | Open | Marked: `TestPythonForkDoesNotHangInASignalHandlerOrDuringAThreadExit` |
| The Python client's `close` fails under eventlet | [Open](../bugs/close-fails-under-eventlet.md) | Marked: `TestPythonClientClosesWithASocketWrapper` |

## Unsettled

These were neither reproduced nor refuted, and have no marked test.

| Problem | What is known |
| --- | --- |
| A restore of small records stalled for 30 s under the race detector | It was seen once, and [ten later runs passed](../bugs/bulk-retries-stall-the-worker.md) |
| Puts of 6.5 KiB paused for 2 s after 1 GiB of log | Eight later runs did not repeat it |
| A million keys that expire at once stalled other tenants for 1 s | It ended, in one run, with the limit of 5,000 expiries a second. Its cause is unknown |
| A node's start displaces another briefly if its first registration arrives during the commit of a repeated join | By reading only |
