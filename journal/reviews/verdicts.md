# Verdicts on the problems known at commit `457dfda`

Entries 1 to 32 are from the journal, the manual's limits and the Git history. Entries 33 to 43 are leads, which independent models had seen once or only read.
An entry with several problems has a row for each, as have related bugs that were found later. A model compiled the table from the journal and the code, and ran none of the tests.

A *marked* test is [expected to fail](../../docs/testing.md#known-issues). "Not examined" means that no run is recorded and that reading did not settle it.

| | Problem | Verdict | Test, argument or attempts |
| --- | --- | --- | --- |
| 1 | A cluster of one or two nodes serves an old copy of its disk | [Fixed](../bugs/sole-voter-serves-old-disk.md) | `TestSoleVoterRefusesOlderDisk` |
| | The same after a reboot | Impossible | The boot memory is gone and the shard has no other replica, so the node's state is that of one that was stopped at the copy's time |
| | The original of a moved one-node cluster serves alone after the cluster has grown | Impossible | Without `--join` it knows no peer. Its disk, boot memory and flags are those of a node that was only stopped, which must serve. [A cluster of two](../bugs/moved-original-serves-in-a-pair.md) is fixed. Marked: `TestOriginalOfAMovedNodeDoesNotServeAlone` |
| | A rolled-back node of two serves beside a peer that has seen its later state | [Fixed](../bugs/rolled-back-node-of-two-serves.md) | `TestEitherNodeOfTwoRefusesADirectoryWithoutAWitnessedSync`, `TestNodeOfTwoIsRolledBackOnlyTogetherWithItsPeer`, `TestRefusedSoleVoterExitsAndKeepsItsData` |
| | So does a copy from after their last exchange | [Impossible](../bugs/rolled-back-node-of-two-serves.md) without replication | Only clients have seen the later state. Marked: `TestNodeOfTwoRefusesADirectoryWithoutASyncAfterTheLastExchange` |
| | After an older copy has run, a node of two is refused on its newest directory | [Open](../bugs/older-copy-replaces-boot-memory.md) | One fix was rejected on paper. Marked: `TestNodeOfTwoOpensItsNewestDirectoryAfterAnOlderCopyHasRun` |
| | A rebooted node of two waits for a `--join` address that is out of use | [Open](../bugs/pair-waits-for-a-former-address.md) | Skipping it was rejected: a third node may have the address, and alone know that the cluster has grown. Marked: `TestRebootedNodeOfTwoServesWithAFormerAddressAmongItsSeeds` |
| 2 | An idle shard answers a read that it has refused as below the watermark | [Fixed](../bugs/refused-read-is-answered-later.md) | `TestRefusedReadIsNeverAnsweredLater` |
| 3 | One simulated write was stamped an hour ahead | [Fixed](../bugs/brief-clock-error-reaches-timestamps.md) | `TestRequestFarAheadOfTheClusterTimeIsRefused`, `TestClockSeeds`. They cover every known cause. The seed is lost, so that run cannot be repeated |
| | Timestamps lead by 2.2 and 5.7 s after slow links | [Fixed](../decisions/cluster-time.md#the-lead-of-57-s) | `TestSlowLinkMovesNoTimestampBeyondTheBound`, `TestSuccessiveFloorsDoNotAddUpRoundTrips`. Neither uses real processes |
| 4 | A brief error of most clocks reaches the timestamps if a node starts meanwhile | [Fixed](../bugs/brief-clock-error-reaches-timestamps.md) | `TestBriefErrorOfMostClocksIsIgnoredWhateverCameBefore`, `TestSlowNodeContradictsTheClockOfStartedNodes` |
| | An error of most clocks for over 64 s, or of all nodes that start, reaches the timestamps, which then stay ahead | [Impossible](../bugs/brief-clock-error-reaches-timestamps.md#what-no-node-can-detect) | The nodes see the same as after a correction or a downtime, and timestamps cannot go back. That a lead lasts ten times its size is [a choice](../decisions/cluster-time.md) |
| 5 | A rebuild creates a shard empty although its plan named a survivor | [Fixed](../bugs/erased-survivor.md) | `TestRebuildUsesTheKeysOfAMissedSplit`, `TestRebuildRefusesAPlanThatHasBecomeWorse` |
| | Two rebuilds run at once | [Fixed](../bugs/concurrent-declarations.md) | `TestOnlyOneOfTwoConcurrentRebuildsRuns` |
| | A rebuild lists or replaces a healthy shard whose replicas move | [Fixed](../bugs/rebuild-of-moving-shards.md) | `TestRebuildDoesNotCommitTheLogOfAShardThatMovesBetweenAnswers`, `TestRebuildDoesNotReplaceAShardThatMovesToJoiningNodes` |
| | A rebuild replaces a shard whose second live member awaits a snapshot | [Fixed](../bugs/rebuild-omits-catching-up-member.md) | `TestRebuildCountsAMemberThatAwaitsTheSnapshotOfASplit`, `TestPlanCountsOnlyAMemberThatCanReceiveASnapshot` |
| | A rebuild replaces shards, but reports none, or a refusal. It never finishes on a slow link | [Fixed](../bugs/unreported-rebuild.md) | `TestRebuildReportsTheShardsOfAnAttemptWhoseResponseIsLost`, `TestRefusedRepeatOfARebuildHasAnUnknownOutcome`, `TestStepWaitsForASlowNode` |
| | It omits the shards of an earlier command, or of an earlier attempt if the nodes with that record restart | [Fixed](../bugs/unreported-rebuild.md#a-second-command-and-restarts) | After the restarts it names only their IDs. `TestSecondRebuildCommandReportsTheShardsOfTheFirst`, `TestRebuildReportsTheShardsOfAnAttemptBeforeARestart` |
| | It declares its nodes lost, and then reports a plain refusal | [Fixed](../bugs/refused-rebuild-has-declared.md) | `TestRebuildThatFailsAfterItsDeclarationHasAnUnknownOutcome` |
| | After a rebuild, refused writes appear and acknowledged ones have other timestamps | Impossible | Only the lost majority knew which of the survivor's last entries had committed. Dropping them all would lose acknowledged writes that it has. The plan states the time from which this applies |
| | Nodes that are only cut off keep serving after a rebuild | Impossible | No message reaches them, and a majority must serve while the catalog is down. If any node hears them, the rebuild [is refused](../bugs/live-node-declared-lost.md): `TestNodeThatSendsHeartbeatsIsNotDeclaredLost` |
| 6 | `export --since` is silently wrong after a restore or a rollback | [Fixed](../bugs/export-since-after-rollback.md) | `TestExportSinceDetectsARollback`, `TestResumedExportOfAllTenantsDetectsARollback` |
| | So is a scan with `since` | [Fixed](../decisions/scan-cursor.md) | A cursor replaces it. `TestScanSinceDetectsARollback` |
| 7 | `import` accepts an export that was cut to nothing | [Fixed](../bugs/import-of-failed-export.md) | `TestImportRefusesEmptyInput` |
| | It accepts one with a line missing and another added | [Fixed](../bugs/import-of-replaced-line.md) | `TestReplacedRecordIsRefused` |
| | It accepts a cut file without markers | [Fixed](../bugs/import-of-unmarked-export.md) | `TestImportRefusesAnExportWithoutItsMarkers` |
| 8 | A repeat with another condition reports success | [Fixed](../bugs/repeat-with-another-condition.md) | `TestRepeatSucceedsOnlyIfItsConditionHeld` |
| | A repeat by name writes to a re-created tenant | [Fixed](../decisions/idempotency-keys-by-name.md) | `TestRecreatedTenants`, `TestRepeatedWriteByNameIsRefusedUntilItsIdempotencyKeyExpires` |
| | gRPC stores an unset value as empty | [Fixed](../bugs/grpc-unset-value.md) | `TestGRPC`, case `bad_input` |
| 9 | A current read is stale if the monotonic clock freezes | [Fixed](../bugs/stale-read-after-frozen-clock.md) | `TestLeaderWithAFrozenClockServesNoStaleReadByDefault`. A caller can still ask for `consistency=lease` |
| | A multi-get shows a write, and omits an earlier one of an unrelated session | [Fixed](../decisions/strict-multi-get.md) | It checks its keys after reading them. `TestMultiGetKeepsTheRealTimeOrderOfUnrelatedWrites` |
| 10 | A deposed controller gives an outdated status and shard list | [Fixed](../bugs/deposed-controller-status.md) | `TestDeposedControllerGivesNoStatusOrShardList` |
| | Under load on 252 and 600 machines, the status briefly counted shards as unavailable | Open, not reproduced | The status now [asks the nodes](../bugs/status-after-emptied-node.md). With 60 nodes on one machine, none of 282 statuses counted an unavailable shard during 108,548 puts and 459 elections. No larger run has followed |
| 11 | A stale cached name fails a request to the successor | [Fixed](../bugs/stale-name.md) | `TestStaleNameReachesTheSuccessorWithoutTheCatalog`, `TestUnavailablePredecessorsDoNotBlockManyNames` |
| 12 | Two wrong clocks give `overloaded` | [Fixed](../bugs/wrong-clocks-reported-as-overload.md) | `TestTwoWrongClocksAreNotReportedAsOverload` |
| 13 | Shards wait with one node missing and another rebooted | [Impossible](../decisions/restart-recovery.md) | If the rebooted disk is an old copy, only the missing node has an acknowledged write, and neither running node can tell. `TestDiskLossDuringARebootIsDeclaredAndRepaired` has the operator's step |
| | Shards wait with one disk hung and another node rebooted | Open | The hung node must store the rebooted one's run before it answers. An answer from memory removes the safeguard `R5-durable-witness`, so it was not built. Marked: `TestRebootedNodeServesBesideAPeerWhoseDiskHangs` |
| | A restart under another user counts as a reboot | [Open](../bugs/new-owner-counts-as-reboot.md) | A record that a later user can invalidate could be forged by any local user, so it was not built. Marked: `TestRecordSurvivesAChangeOfUser` |
| 14 | A shard does not split while a member is down | [Fixed](../bugs/split-waits-for-a-member-that-is-down.md) | `TestShardSplitsWhileItsFormerLeaderIsDown`, `TestRightHalvesSplitWhileAMemberIsDown` |
| | A hot shard does not move while a member is down | [Fixed](../bugs/hot-shard-waits-for-a-dead-member.md) from `--repair-delay` on | `TestHotRangeIsRelievedWhileAZoneIsDown`, `TestLiveReplicasMoveWhileAZoneIsDown` |
| 15 | A range of new keys gains load faster than its shards spread | Open | The [attempts](../decisions/placement-hot-ranges.md) precede `457dfda`. No marked test |
| | A degraded node hands its leaderships to saturated peers | Refuted | `457dfda` keeps them while the peers refuse requests, unless the node adds over half a second: `TestSlowNodeKeepsItsLeadershipsBesideAPeerThatRefusesRequests` |
| 16 | A shard has no leader after a lost release | [Fixed](../bugs/lost-release-of-a-destroyed-leader.md) | The script `internal/consensus/testdata/lost_release` |
| 17 | Merges abort without end on slow disks | [Fixed](../bugs/merges-abort-with-slow-flushes.md) | `TestMergeCompletesWhenEveryFlushIsSlow` |
| | A cut link between the two leaders of a merge stops its right shard | [Fixed](../bugs/cut-link-blocks-a-merge.md) | `TestMergeCompletesWhenItsLeadersAreCutFromEachOther` |
| | The same beside a slow disk | [Open](../bugs/cut-link-blocks-a-merge.md) | It needs the handoff that was undone below. Marked: `TestMergeWithCutLeadersCompletesBesideASlowDisk` |
| | Beside slow disks, a hung leader aborts no merge | [Fixed](../bugs/leader-waits-for-a-fast-successor.md) | `TestMergeEndsWhenItsLeaderHangsBesideSlowDisks` |
| | Beside slow disks, a leader is never replaced | [Open](../bugs/leader-waits-for-a-fast-successor.md) | A handoff to a slow disk caused outages, and was undone. Marked: `TestLeaderIsReplacedBesideSlowDisks` |
| | Elections fail repeatedly if every sync takes a second | [Open](../bugs/leader-waits-for-a-fast-successor.md) | Not attempted. Marked: `TestShardElectsALeaderWhenEverySyncTakesASecond` |
| 18 | A split once waited 61 s beside an isolated node | [Open](../bugs/split-waits-for-a-member-that-is-down.md) | Not reproduced, so no marked test. It fits the fixed cause of entry 14. `TestShardSplitsBesideAnIsolatedLearner` refutes the earlier guess |
| 19 | 4,000 shards restart slowly on starved cores | [Open](../bugs/starved-restart.md) | A longer backoff of campaigns did not help. Marked: `TestStarvedNodesWith4000ShardsServeAfterARollingRestart` |
| 20 | A node with a hung disk is never replaced | [Fixed](../bugs/hung-disk-not-replaced.md) | `TestReplicasOnAHungDiskAreReplaced` |
| | One full disk refuses puts on all of its shards, and nothing slows writers before | Open | No attempt is recorded. Marked: `TestShardAcceptsPutsBesideOneFullFollower`. A full node now [frees its space](../bugs/full-node-refuses-snapshots.md), by a small snapshot also [below half of its reserve](../bugs/reserve-floors.md), and [limits its log backlog](../bugs/log-backlog-exhausts-reserve.md) |
| | Delayed puts are written whatever the follower's free space is | [Open](../bugs/log-backlog-exhausts-reserve.md) | Dropping all appends was rejected on paper: the deletes that free the disk would never arrive. Marked: `TestDelayedAppendsDoNotExceedTheFreeSpace` |
| | No delete commits if a full follower needs a snapshot, and the other two nodes cannot reach each other | [Open](../bugs/log-backlog-exhausts-reserve.md) | It is fixed for a log backlog. No attempt for a snapshot is recorded. Marked: `TestFullFollowerTakesTheSnapshotOfALeaderThatReachesNoOtherVoter` |
| | Deletes do not free a full follower whose missed puts exceed a fifth of its free space | [Open](../bugs/reserve-floors.md) | A limit of two thirds [exhausted a disk](../bugs/shrinking-snapshot-exhausts-disk.md), and was undone. Marked: `TestFullFollowerFreesDeletesBesidePutsThatDoNotFit` |
| | Nor do those in the right half of a split that it has missed | [Open](../bugs/reserve-floors.md) | One fix was rejected on paper, and another risks lost data. Marked: `TestFullFollowerFreesTheRightHalfOfAMissedSplit` |
| | A Raft snapshot pins all value files | [Fixed](../bugs/snapshot-pins-all-value-files.md) | `TestExportPinsOnlyTheValueFilesOfItsShard` |
| 21 | One tenant holds the memory that others wait for | [Fixed](../bugs/tenant-holds-large-memory.md) | `TestOneTenantCannotHoldAllMemoryForLargeRequests`, `TestLargeRequestsOfOneTenantLeaveMemoryToOthers` |
| | Large batches of Go clients never finish under contention for memory | [Fixed](../bugs/contended-batches.md) | `TestOverloadedNodeCompletesSomeBatchesAndRefusesTheOthers`, `TestLargeBatchesOfManyGoClientsComplete`. A batch queues again after each four large writes |
| | That fix refused bursts of batches that had completed before | [Fixed](../bugs/batch-bursts-refused.md) | `TestBurstOfBatchesCompletesWithinItsTimeout`, `TestBatchQueuesAgainAfterMaxAdmissionFrames` |
| | Single large puts, and batches with the default timeout, are still refused behind such a burst | [Open](../bugs/batch-bursts-refused.md) | No attempt is recorded. Marked: `TestSinglePutCompletesBehindABurstOfBatches`, `TestBurstOfBatchesCompletesWithinTheDefaultTimeout` |
| | A token's denied puts take the memory of the tenant that they name | [Fixed](../bugs/foreign-token-holds-a-share.md) | `TestUploadCountsTowardItsOwnerInsteadOfTheNamedTenant` |
| | A deleted tenant's tokens take that of its successor | [Open](../bugs/foreign-token-holds-a-share.md) | Shares by ID were undone. Marked: `TestUploadOfADeletedTenantLeavesTheShareOfItsSuccessor` |
| 22 | Cleanup falls behind under a slow catalog leader | [Fixed](../bugs/slow-controller-reports.md) | `TestSafePointArrivesAlthoughEveryAnswerTakesSeconds` |
| | It stops if every answer takes over 10 s | [Fixed](../bugs/slow-controller-reports.md#answers-that-take-over-10-s) | `TestSafePointArrivesAlthoughEveryAnswerTakesOverTenSeconds` |
| 23 | An interrupted restore leaves a cluster that must be emptied | [Fixed](../bugs/interrupted-restore.md) | `TestInterruptedRestoreCanBeRepeated` |
| | `restore --tenant` overwrites a later rate limit | [Fixed](../bugs/tenant-restore-overwrites-limit.md) | `TestRestoreOfATenantKeepsALimitSetAfterItAppears` |
| 24 | Two returning volumes hide a shard's replicas | [Open](../bugs/volumes-hide-replicas.md) | Balancing no longer causes it, but repairs must use such nodes. Marked: `TestShardServesAfterTwoVolumesHideItsReplicas` |
| | A delayed registration retires a rejoined node | [Fixed](../bugs/delayed-registration.md) | `TestDelayedRegistrationDoesNotDisplaceTheRejoinedNode` |
| 25 | A node that restarts beside outdated token logs refuses every token | [Fixed](../bugs/outdated-token-log-refuses-all.md) | `TestRestartedNodeBesideAnOutdatedLogRefusesOnlyRevokedTokens` |
| 26 | TLS handshakes without a token starve a node | [Fixed](../bugs/handshake-flood.md) | `TestHandshakeFloodIsLimitedAndAdmitsOtherCallers`, `TestHandshakesWithoutATokenLeaveHalfTheThroughput` |
| | A flood closes valid new connections from its own address | [Open](../bugs/handshake-flood.md#evicted-handshakes) | Protecting the waiters for longer [kept all new connections out](../bugs/handshake-waiters-block-accept.md). Marked: `TestHandshakesCompleteBesideAFloodFromTheirAddress` |
| | So do handshakes with a valid token | [Fixed](../bugs/handshakes-of-one-token.md) for up to 64 callers for each core, open beyond | `TestFleetWithOneTokenIsSlowedAndDelaysNoOtherOwner`. Marked: `TestHandshakesOfALargeFleetAreLimited` |
| | One tenant's excess handshakes keep peers and other tenants out | [Fixed](../bugs/tenant-handshakes-block-peers.md) | `TestLargeFleetDelaysNoPeerOrOtherTenant` |
| | So do Go clients with a revoked token | [Fixed](../bugs/revoked-fleet-blocks-handshakes.md) | `TestFleetWithARevokedTokenDelaysNoOtherHost`, `TestRefusedCredentialsSlowTheRedials` |
| | So do Go clients with an outdated CA | [Fixed](../bugs/outdated-ca-blocks-handshakes.md), except just after a restart | `TestOnlyConsecutiveFailedHandshakesMakeAHostShareItsTurns`. Marked: `TestFleetWithAnOutdatedCADelaysNoNewHostAfterARestart` |
| | A timeout resets the backoff of a refused client | [Fixed](../bugs/timeout-resets-refused-backoff.md) | `TestRedialRateAfterHandshakeFailures` |
| | Slow downloads above the memory budget abort each other | [Fixed](../bugs/slow-downloads-abort-each-other.md) | `TestSlowDownloadsAboveTheBudgetComplete` |
| | The same if one connection's responses exceed what can be exempt | [Open](../bugs/slow-downloads-abort-each-other.md) | Marked: `TestSlowDownloadsThatEachNeedTheWholeBudgetComplete` |
| | One stalled upload defers its tenant's fast batches for minutes | [Fixed](../bugs/deferral-renews-itself.md) | `TestTenantIsDeferredForOneMinuteAfterItsSlowBatch`. They are still deferred for one minute |
| | They can be refused in that minute | [Open](../bugs/deferral-renews-itself.md) | No attempt is recorded. Marked: `TestFastBatchIsAdmittedAfterAStalledUploadOfItsTenant` |
| | Slow batches abort each other, and the slowest upload keeps the exemption | [Fixed](../bugs/slow-uploads-abort-each-other.md) | `TestSlowBatchesThatEachNeedTheWholeBudgetComplete`, `TestSlowestUploadYieldsItsExemption`. A batch must arrive within a minute |
| | So do batches of over a minute that each need the whole budget | [Open](../bugs/slow-uploads-abort-each-other.md) | Marked: `TestBatchesOfOverAMinuteThatEachNeedTheWholeBudgetComplete` |
| | Small gRPC responses take unbounded memory on a slow link | [Fixed](../bugs/unsent-grpc-responses.md) | `TestUnsentSmallResponsesLimitOnlyTheirConnection` |
| | One tenant's slow gRPC connections get another's small calls refused | [Fixed](../bugs/grpc-backlog-refuses-other-tenants.md) | `TestSlowConnectionsOfOneTenantLeaveBacklogToAnother` |
| | The same among the connections of one tenant, token or address | [Open](../bugs/grpc-backlog-refuses-other-tenants.md) | Exempting a new backlog was rejected: a slow connection also queues its responses in one burst. Marked: `TestSlowConnectionsLeaveBacklogToAFastOneOfTheirOwner` |
| | A gRPC connection that reads steadily is closed as stalled | [Fixed](../bugs/steady-grpc-reader-closed.md) | `TestConnectionWithABacklogStaysOpenWhileItReads` |
| | Concurrent lists exceed `--memory` | [Fixed](../bugs/concurrent-lists-exceed-memory.md) | `TestLargeListsNeedMemoryAndTheStatusDoesNot`, `TestSnapshotListsAreLimitedAndBlockNoOtherCaller`, `TestOneListOfAStreamExceedsTheBudget` |
| 27 | `token revoke` exits with 0 although a node has not confirmed | [Fixed](../bugs/unconfirmed-revocation-succeeds.md) | `TestEveryInterfaceNamesTheUnconfirmedNodes` |
| | It exits with 1 just after a node's restart | [Fixed](../bugs/revocation-misses-a-restarted-node.md) | `TestRevocationWaitsForTheRedialOfARestartedNode` |
| | An isolated node accepts a revoked token | [Fixed](../bugs/isolated-node-accepts-revoked-token.md) | `TestIsolatedNodeStopsAcceptingARevokedToken` |
| | So does an isolated group of nodes | [Bounded](../decisions/token-table-age.md) | `TestCutOffGroupRefusesTokensAtTheMaximumTableAge` |
| | A secured cluster without a majority fires no critical alert | [Fixed](../bugs/no-critical-alert-without-a-majority.md) | `TestAlertsFire` |
| | Nor does the loss of all replicas of a shard, but one cut link does | [Fixed](../bugs/no-critical-alert-without-a-replica.md) | `TestAlertsFire`, `TestShardWithoutASurvivingReplicaIsCountedAsUnavailable` |
| | Adding nodes fires `DriftproofShardsUnavailable` | [Fixed](../bugs/growth-fires-a-critical-alert.md) | `TestUnavailableCountOmitsALeadershipTransferUntilItsDeadline` |
| | A stalled disk blocks `/metrics` | [Fixed](../bugs/disk-stall-blocks-metrics.md) | `TestBlockedEngineMetricsReturnTheLastSample` |
| | A rebuild by address cannot be repeated | [Mitigated](../bugs/rebuild-by-address-not-repeatable.md) | The repeat needs the IDs, which the first error now names: `TestFailedRebuildByAddressNamesTheNodeIDs` |
| | The metric omits a shard that loses each leader at once | [Open](../bugs/growth-fires-a-critical-alert.md) | Caused by the omission of handovers. Not attempted. Marked: `TestShardThatLosesEachLeaderAtOnceIsCountedAsUnavailable` |
| 28 | A node exceeds `--memory` with large batches or a small target | [Open](../bugs/largest-batches-memory.md) | Three changes lowered the peak. Log buffers and peers' frames remain, and a bound on them left their garbage. With one write at a time, the engine's buffers still exceed it. Marked: `TestLargestGRPCBatchesStayWithinMemory` |
| 29 | The token log grows without a bound | [Open](../decisions/token-revocation.md#why-the-log-is-not-compacted) | Not built: without a revoked token's hash, a delayed repeat of its creation by a released client would make it valid again. Marked: `TestRevokedTokensLeaveTheCatalog` |
| | So do the tombstones of merged shards | [Open](../bugs/merged-shard-tombstones.md) | Three safeguards read them, so no removal was built. Marked: `TestTombstonesOfMergedShardsAreRemoved` |
| | So do the results of a token's loop of snapshots | [Fixed](../bugs/snapshot-result-growth.md) | `TestTokenLoopOfSnapshotsStoresBoundedResults` |
| | Every node keeps the revoked tokens in memory | [Fixed](../bugs/revoked-tokens-in-memory.md) | 9 of 332 bytes remain. `TestRevokedTokensLeaveTheLog` |
| 30 | A token detects an earlier tenant of its name | [Fixed](../bugs/token-detects-predecessor.md) | `TestTokenCannotDetectAnotherTenantOfItsName` |
| 31 | A failed write of the manifest panics | [Fixed](../bugs/disk-error-panics.md) | `TestAbortPrecedesPebblesPanic` |
| 32 | Nodes together exceed a rate limit when load starts | [Open](../bugs/rate-limit-overshoot.md) | Smaller shares for idle nodes refused a tenant at a sixth of its limit. Leased shares were not built. Marked: `TestRateLimitHoldsWhenLoadStartsOnSeveralNodes` |
| | A key group exceeds its size limit | [Fixed](../bugs/key-group-overshoot.md) | The shard state holds the sizes of large groups |
| 33 | Two concurrent `declare-lost` commands both succeed | [Fixed](../bugs/concurrent-declarations.md) | `TestDeclarationDoesNotCountTheNodeOfAReservedOne`, `TestReservationSurvivesARestart`. Neither has an asymmetric partition |
| | A retired node receives a replica of a shard with three | [Fixed](../bugs/retired-node-received-replicas.md) | `TestLeavingNodeReceivesNoReplica`, on nine nodes |
| | A clone of all disks takes over a secured or larger cluster | [Fixed](../bugs/copy-takes-over-address.md) | `TestCloneOfSevenSecuredNodesLeavesTheClusterUnchanged` passed 23 of 23 runs |
| 34 | A power loss while the cleaner works loses data | Refuted | `TestCleanerSurvivesPowerLossAtEveryFileOperation`, `TestPowerLossAtEachStepOfTheCleaner`. Both simulate the disk |
| | Cleanup exhausts the disks of all three replicas at once | [Fixed](../bugs/compaction-exhausts-disk.md) | Each engine stays within its own free space: `TestCleanupNeedsNoMoreSpaceThanTheReserve`, which has one engine |
| | After a Raft snapshot, blob file rewrites exhaust the disk, and the node cannot start | [Fixed](../bugs/pinned-rewrites-exhaust-disk.md) | `TestBlobFileRewritesWaitWhileAReaderPinsTheirInputs` |
| | With a peer down, that node stays full | [Open](../bugs/pinned-rewrites-exhaust-disk.md) | Not attempted. Marked: `TestFullDiskFreesTablesThatWereWrittenWithMoreSpace` |
| | A nearly full follower exits while it catches up on small values | [Open](../bugs/catch-up-compactions-exhaust-disk.md) | No fix was tried. Marked: `TestCompactionsOfPendingSmallValuesStayWithinTheFreeSpace` |
| | Part of a large deleted tenant remains beside light writes | [Fixed](../bugs/deleted-tenant-beside-light-writes.md) | `TestPurgedTenantReturnsItsSpaceBesideLightWrites` |
| | The same for a small tenant, or after a restart | [Open](../bugs/deleted-tenant-beside-light-writes.md) | No attempt is recorded. Marked: `TestSmallPurgedTenantReturnsItsSpaceBesideLightWrites`, `TestPurgedTenantReturnsItsSpaceAfterARestartBesideLightWrites` |
| | A full node returns, needs Raft snapshots, and has little garbage, all at once | Not reproduced | In two runs of real processes, a full node with 2 GiB missed the deletion of 9% of its data. It installed 7 snapshots, kept over 310 MiB free, and accepted a put after 23 and 34 s. In one run it was full again at once, and was not watched further; in the other, 30 of 30 later puts succeeded. No test combines the three |
| 35 | A minority of clocks steps backwards for over 64 s | [Fixed](../bugs/minority-of-wrong-clocks-verified.md) | `TestClockSeeds` draws steps of a minority by minus an hour or 10 s, for 80 s and longer |
| | A clock that steps back gives a snapshot an `expires_at` in the past | [Fixed](../bugs/snapshot-expiry-from-unverified-clock.md) | `TestUnverifiedClockSetsNoSnapshotExpiry`, `TestUnverifiedClockDoesNotDelayTheSafePoint` |
| | A node starts with a wrong wall clock | [Fixed](../bugs/contested-boot-clock-is-followed.md) | `TestStartedNodesRememberAMismatchOfTheirClock`, `TestClockSeeds`. Entry 4 has the case that no node can detect |
| | A restarted node never verifies its clock while half of the nodes are down | Refuted | If they are one zone of three: `TestRestartServesWhileTheZoneWithHalfOfTheNodesIsDown`. Without a quorum it [waits by design](../../docs/guarantees.md#distance-from-real-time). Counting a retired node [is fixed](../bugs/missed-decommission-blocks-clock.md) |
| | After a common step while most nodes are down, restarted nodes never verify their clocks | [Fixed](../bugs/restart-in-a-minority-waits.md) for one node, open for several | Joining a single node's time was rejected: its monotonic clock may have frozen. `TestOneRestartedNodeRejoinsAHoldoverWhileMostNodesAreDown`. Marked: `TestTwoRestartedNodesRejoinAHoldoverWhileMostNodesAreDown` |
| | A pause of the process closes its client streams | [Fixed](../bugs/pause-closes-client-streams.md) | `TestResumedCycleDoesNotEndAClientStream` |
| | A restarted node adopts an outlier's time | [Fixed](../bugs/started-node-adopts-an-outlier.md), except in a tie among three nodes | Two fixes of the tie each caused an outage of about a minute, and were undone. `TestStartedNodeDoesNotAdoptTheTimeOfAnOutlier`. Marked: `TestStartedNodeOfThreeDoesNotAdoptTheTimeOfAnOutlier` |
| | A lone node's drift makes a peer that starts wait 64 s | [Open](../bugs/drift-without-a-quorum-counts-as-a-step.md) | Not tried: a node that follows a drift without a quorum would accept any time. Marked: `TestNodeStartsBesideOneWhoseMonotonicClockHasDriftedAlone` |
| 36 | A follower answers a read that an idle leader refuses | Refuted | By reading: a follower needs the catalog's confirmation from the last 2 s, and a leader refuses by a safe point that is 3 s old. `TestIsolatedFollowerAnswersNoReadBelowTheWatermark` |
| | Without a leader, a follower of an idle shard answers no read at a snapshot after its last write | Open | A follower answers only up to an entry that it has applied. No attempt is recorded. Marked: `TestFollowerOfAnIdleShardAnswersAtASnapshot` |
| 37 | A reboot just after a repair adds its learner stops the shard | [Fixed](../bugs/reboot-during-repair-waits.md) | The script `internal/consensus/testdata/checkpoint_before_learner` |
| 38 | A node lost 900 leaderships at once while another caught up with 4,000 shards | [Fixed](../bugs/leaderships-lost-in-catch-up.md) | `TestNodeWith4000ShardsKeepsItsLeadershipsDuringACatchUp`, `TestNodeGetsNoLeadershipWhileItCatchesUp`. In one of ten earlier runs another node lost them, which was not traced |
| | That catch-up takes over two minutes | [Open](../bugs/leaderships-lost-in-catch-up.md) | A cheaper installation of each Raft snapshot did not suffice. Marked: `TestNodeWith4000ShardsCatchesUpWithinTwoMinutes` |
| 39 | A multi-get above the rate limit never succeeds | [Fixed](../bugs/multi-get-above-rate-limit.md) | `TestMultiGetAboveTheRateLimitContinuesWhileItProgresses` |
| | A gRPC request above 64 MiB gets no code | [Fixed](../bugs/transient-failure-codes.md) | `TestOversizedGRPCRequestIsTooLarge` |
| 40 | `Idempotency-Key` is ignored when a tenant or a snapshot is created | [Fixed](../bugs/ignored-input.md) | `TestIdempotencyKeyIsRefusedWhereItHasNoEffect` |
| 41 | The Node.js example [drops a misspelled condition](../bugs/nodejs-dropped-condition.md), and reads no timestamp from an error | [Fixed](../bugs/refusal-without-timestamp.md) | `TestNodeJSSessionCarriesTimestamp` |
| 42 | An `admin` token can put to a tenant ID that a later tenant gets | [Fixed](../bugs/unissued-tenant-id.md) | `TestAdminCannotWriteToAnUnissuedTenantID` |
| | It can put to an issued ID with another key group rule, which no tenant gets | [Fixed](../bugs/unissued-tenant-id.md) | Except during a cluster's restore, and for an ID that a node learns without the catalog's leader. `TestAdminCannotWriteToATenantIDWithAnotherGroupRule` |
| | An `admin` token can shrink a shard below three voters | [Fixed](../bugs/admin-shard-operations.md) | `TestEveryEndpointWithEveryCredential`, `TestWireProtocolIsClassified` |
| | One tenant's forwarded gets make healthy nodes refuse all tokens | [Fixed](../bugs/forwarded-gets-delay-node-calls.md), but other tenants' forwarded requests still wait | `TestNodeCallsDoNotWaitBehindForwardedGets`. Marked: `TestForwardedPutDoesNotWaitBehindLargeGetsOfAnotherTenant` |
| | One tenant's forwarded large writes block another's | [Open](../bugs/forwarded-batch-blocks-other-tenants.md) | Marked: `TestForwardedLargePutDoesNotWaitForTheShareOfAnotherTenant` |
| | One tenant's waiting gRPC puts use up the small share | [Fixed](../bugs/waiting-puts-use-up-the-small-share.md) | `TestWaitingLargePutsOfOneTenantLeaveSmallBytesToOthers` |
| | A relayed frame of 64 MiB closes the stream between two nodes | [Fixed](../bugs/oversized-relay.md) | `TestOversizedRequestClosesNoStream` |
| 43 | SIGTERM with a stalled disk takes 30 s and exits with 1 | Refuted | Intended: `closeTimeout` ends the wait for the storage, and the status reports that it did not close. The manual now says so |
| | `cluster shards` names a dead node as a leader | [Fixed](../bugs/dead-leader-in-shard-list.md) | `TestListOfShardsNamesNoDeadLeader` |
| | A node's report and its inventory exceed 64 MiB | [Fixed](../bugs/large-directory.md#reports-and-inventories) | `TestReportOfShardsWithLongBoundsFitsAMessage`, `TestInventoryOfShardsWithLongBoundsFitsAMessage` |
| | So do the plan of a rebuild, and a node's status answer | [Fixed](../bugs/large-directory.md#plans-status-answers-and-slow-links) | `TestPlanOfShardsWithLongBoundsFitsAMessage`, `TestAnswerWithLongBoundsFitsAMessageAndCountsItsVoters` |
| | `declare-lost` and `rebuild` take a node with long bounds on a slow link for silent | [Fixed](../bugs/large-directory.md#plans-status-answers-and-slow-links) | `TestNodeWithLongBoundsIsNotSilentOnASlowLink` |
| | A balancing learner on a slow node stays for 10 minutes | [Open](../bugs/balancing-copy-restarts.md) | Its removal was undone. Marked: `TestBalancingLearnerThatCannotBePromotedIsRemoved` |
| | So does a learner whose clock disagrees only with a voter's | [Open](../bugs/move-between-disagreeing-clocks.md) | No fix was tried. Marked: `TestLearnerWhoseClockDisagreesWithAVotersIsRemoved` |
| | A slow node's degradation flaps | [Fixed](../bugs/decommission-waits-for-a-slow-learner.md) | `TestHoldContinuesWhenFastPeersLeave` |
| | A snapshot's renewal times out behind full pages that follow small ones | [Fixed](../bugs/bulk-commands-on-slow-links.md#renewals) | `TestRenewalPassesFullPagesThatFollowEmptyOnes` |
| | A backup from several nodes fails on a slow link with a buffer | [Fixed](../bugs/buffered-link-fails-backup.md) for delays below 2 s, open beyond | `TestPagesCompleteAfterAGapFailsTheirFirstAttempts`. Marked: `TestPagesCompleteWithGapsOfSeveralSeconds` |
| | The nodes of `demo` inherit `DRIFTPROOF_NODE_*` | Fixed | Flags override the addresses, and the certificates are no longer inherited: `TestNodesInheritNoCertificatesOfAnotherCluster` |
| | `DRIFTPROOF_NODE_INSECURE` stops `local --secure` | [Fixed](../bugs/local-nodes-inherit-insecure.md) | `TestNodesDoNotInheritInsecure` |
| | A command with `--cert-dir` does not follow a replacement of the CA | [Fixed](../bugs/cert-directory-not-reloaded.md) | `TestCommandWithCertDirectoryFollowsCAReplacement` |
| | `filterDirectory` drops `RemovedNodeIds`, so a tenant's client never forgets a removed node | Cause refuted, [symptom open](../bugs/client-dials-a-removed-node.md) | No directory page has that field, so every Go client keeps a removed node's address for its refreshes. With a tenant's token and with a node certificate alike: 4 dials in 20 s, no failed put, and none above 14 ms. A page may be incomplete, so a client cannot drop the nodes that it omits. Addresses that drop packets were not measured. Marked: `TestClientStopsDialingARemovedNode` |
| | After a failed future `--at`, `export-all --since` without `--at` reuses that timestamp | Refuted | Intended: a repeat resumes at the manifest's timestamp. The error names it, and an explicit `--at` replaces it: `TestExportThatFailsAtItsStartHoldsSince` |
| | A timed-out `decommission` advises `undrain` for a retired node | [Fixed](../bugs/undrain-advised-for-retired-node.md) | `TestUndrainIsNotAdvisedForARetiredNode` |
| | Large values make a shard split down to one key each | [Fixed](../bugs/large-values-split-shards.md) | `TestShardSplitsOnlyIfItsEntriesExceedTheSplitSize` |
| | Small shards beside large values do not merge | [Open](../bugs/large-values-split-shards.md) | One fix was rejected on paper. Marked: `TestSmallShardBesideLargeValuesIsSmallEnoughToMerge` |
| | Two floods do not get equal throughput | [Open](../bugs/unequal-floods.md) | No fix was tried. Marked: `TestTwoFloodsAloneGetEqualThroughput` |
