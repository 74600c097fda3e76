package main

var sweepProgressTest = test{"internal/storage/mvcc", "TestRestartFindsTheGarbageBelowTheLastSweep"}

// ruleSafeguards are further rules of docs/protocol-rules.md.
var ruleSafeguards = []safeguard{
	{
		name: "T3-read-raises-high-water", guard: inSimulation("TestWriteIsStampedAboveAnEarlierRead/same_leader"), expected: wrongRead,
		edits: []edit{replace("return timestamp,", "defer func(previous hlc.Timestamp) { l.HighWater = previous }(l.HighWater)\nreturn timestamp,")},
	},
	{
		name: "T5-release-carries-high-water", guard: inSimulation("TestWriteIsStampedAboveAnEarlierRead/handoff"), expected: wrongRead,
		edits: []edit{replace("b.raiseFloor(l.HighWater)", "")},
	},
	{
		name: "T5-no-read-after-release", guard: inSimulation("TestLeaderServesNothingAfterItsRelease"), expected: staleLease,
		edits: []edit{replace("if !l.isServing() ||", "if l.Phase < 2 ||")},
	},
	{
		name: "T7-future-timestamp", guard: inSimulation("TestFutureReadDoesNotRaiseLaterTimestamps"), expected: wrongTimestamp,
		edits: []edit{replace("if timestamp <= s.leader.HighWater {", "if true {")},
	},
	{
		name: "T8-quorum-by-default", guard: inSimulation("TestLeaderWithAFrozenClockServesNoStaleReadByDefault"), expected: staleLease,
		edits: []edit{replace(" && (request.At != 0 || request.AllowLease)", "")},
	},
	{
		name: "T8-await-probe", guard: inSimulation("TestLeaderWithAFrozenClockServesNoStaleReadByDefault"), expected: staleLease,
		edits: []edit{replace("c.confirmation != nil", "false")},
	},
	{
		name: "T8-probe-epoch", guard: inSimulation("TestFrozenLeaderThatReachesAVoterOfItsSuccessorServesNoStaleRead"), expected: staleLease,
		edits: []edit{replace("supporter.Epoch == lease.Epoch(answer.Epoch)", "supporter.Epoch != lease.Epoch(0)")},
	},
	{
		name: "T8-later-probe", guard: test{"internal/replica/store", "TestAnswerToAnEarlierProbeConfirmsNoLaterRead"}, expected: `did not confirm exactly the earlier read`,
		edits: []edit{replace("p.lastNumber + 1", "p.lastNumber")},
	},
	{
		name: "T8-lease", guard: inSimulation("TestIsolatedLeaderServesNoCurrentReadAfterItsLease"), expected: staleLease,
		edits: []edit{replace("l.member.now() < l.getQuorumGrant().leaseUntil", "true")},
	},
	{
		name: "T9-fresh-timestamp", guard: inSimulation("TestFreshScanIncludesAWriteOnAFasterShard"), expected: `current-reads violated.*a current scan`,
		edits: []edit{replace("fresh = max(fresh, hlc.Timestamp(response.Timestamp))",
			"if timestamp := hlc.Timestamp(response.Timestamp); fresh == after || timestamp < fresh { fresh = timestamp }")},
	},
	{
		name: "T10-follower-timestamp", guard: inSimulation("TestLaggingFollowerAnswersNoReadAboveItsAppliedTimestamp"), expected: wrongRead,
		edits: []edit{replace("at <= r.state.AppliedTimestamp && ", "(at <= r.state.AppliedTimestamp || !isChecksum) && ")},
	},
	{
		name: "T12-pending-condition", guard: inSimulation("TestConditionIncludesPendingWrites"), expected: `a condition was judged wrongly`,
		edits: []edit{replace("(tenant, key) {\n\t\tswitch write.mutation.Kind", "(tenant, nil) {\nswitch write.mutation.Kind")},
	},
	{
		name: "B1-durable-grant", guard: test{"internal/replica/lease", "TestDiskStallStopsTheCeilingButNotTheLease"}, expected: `a grant exceeds the durable record`,
		edits: []edit{replace("min(peer.requested, t.maxGranted)", "peer.requested")},
	},
	{
		name: "B3-no-vote-while-bound", guard: inSimulation("TestBoundFollowerDoesNotVote"), expected: staleLease,
		edits: []edit{replace("case raftpb.MsgPreVote, raftpb.MsgVote:", "case raftpb.MsgPreVote, raftpb.MsgVote:\nreturn true")},
	},
	{
		name: "B4-no-vote-after-restart", guard: inSimulation("TestRestartedFollowerDoesNotVoteDuringItsFormerLease"), expected: staleLease,
		edits: []edit{replace("m.host.Conditions().WaitsForLeases", "false")},
	},
	{
		name: "B5-vote-carries-floor", guard: inSimulation("TestWriteIsStampedAboveAReadThatOnlyAVoterGranted"), expected: wrongRead,
		edits: []edit{replace(", Floor: uint64(m.binding.getVoteFloor())", "")},
	},
	{
		name: "B5-floor-after-restart", guard: inSimulation("TestWriteIsStampedAboveAnEarlierRead/restart"), expected: wrongRead,
		edits: []edit{replace("endedFloor: maxGranted, ", "")},
	},
	{
		name: "S1-split-carries-high-water", guard: inSimulation("TestWriteIsStampedAboveAnEarlierRead/split"), expected: wrongRead,
		edits: []edit{replace("right.State.AppliedTimestamp, right.State.Watermark = d.state.AppliedTimestamp,", "right.State.Watermark =")},
	},
	{
		name: "S1-pause-during-split", guard: inSimulation("TestReadWaitsForAPendingSplit"), expected: wrongRead,
		edits: []edit{replace("return p.command.SplitMerge != nil", "return false")},
	},
	{
		name: "S1-split-before-snapshot", guard: inSimulation("TestRightHalfSurvivesSnapshotOverSplitAndDiskLoss"), expected: lostRightHalf,
		edits: []edit{replace("slot.replica.FindUnappliedSplit(state)", "uint64(0)")},
	},
	{
		name: "S1-wait-for-right-half", guard: inSimulation("TestRightHalfSurvivesRemovalOfAReplicaThatHasOnlyLoggedTheSplit"), expected: lostRightHalf,
		edits: []edit{replace("d.getSplitOffEstablishment() != EstablishmentComplete", "false")},
	},
	{
		name: "S1-replay-before-removal", guard: inSimulation("TestRightHalfSurvivesRemovalOfAReplicaThatHasNotFlushedTheSplit/removed"), expected: lostRightHalf,
		edits: []edit{replace(" && !r.Member.HasUnappliedEntries()", "")},
	},
	{
		name: "S1-replay-before-merged-away", guard: inSimulation("TestRightHalfSurvivesRemovalOfAReplicaThatHasNotFlushedTheSplit/merged_away"), expected: lostRightHalf,
		edits: []edit{replace(" && !replica.Member.HasUnappliedEntries()", "")},
	},
	{
		name: "S1-left-half-first", guard: inSimulation("TestChainedSplitsRecoverAfterADiskLoss"), expected: lostRightHalf,
		edits: []edit{replace("id == 0 ||", "true ||")},
	},
	{
		name: "S1-transfer-for-split", guard: inSimulation("TestLeaderThatNeverHadTheRightHalfSplitsItsShard"), expected: `expected within .* the shard changes`,
		edits: []edit{replace("(awaitsSplit || awaitsMerge)", "(awaitsSplit && false || awaitsMerge)")},
	},
	{
		name: "S1-split-carries-fences", guard: inSimulation("TestFenceSurvivesSplitAndMerge"), expected: `the fence is missing after the split`,
		edits: []edit{replace(", Fences: d.listFences(created.Span())", "")},
	},
	{
		name: "S1-split-carries-watermark", guard: inSimulation("TestWatermarkSurvivesSplitAndMerge"), expected: `the watermark fell in the split`,
		edits: []edit{replace("= d.state.AppliedTimestamp, d.state.Watermark", "= d.state.AppliedTimestamp, 0")},
	},
	{
		name: "S2-transfer-for-merge", guard: inSimulation("TestLeaderThatNeverHadTheRightHalfUnlocksItsShard"), expected: `still leads the left shard`,
		edits: []edit{replace("(awaitsSplit || awaitsMerge)", "(awaitsSplit || awaitsMerge && false)")},
	},
	{
		name: "S2-merge-carries-high-water", guard: inSimulation("TestMergeKeepsTheReadPromiseOfTheFasterLeader"), expected: wrongRead,
		edits: []edit{replace(", hlc.Timestamp(right.AppliedTimestamp))", ")")},
	},
	{
		name: "S2-merge-carries-fences", guard: inSimulation("TestFenceSurvivesSplitAndMerge"), expected: `the fence is missing after the merge`,
		edits: []edit{replace("d.putFence(fence)", "")},
	},
	{
		name: "S2-merge-carries-watermark", guard: inSimulation("TestWatermarkSurvivesSplitAndMerge"), expected: `the watermark fell in the merge`,
		edits: []edit{replace("d.state.Watermark = max(d.state.Watermark, right.Watermark)", "")},
	},
	{
		name: "S2-one-sided-fence", guard: inSimulation("TestMergeRaisesAFenceThatOnlyOneShardHad"), expected: `the fence is below a write`,
		edits: []edit{replace("Timestamp: d.state.AppliedTimestamp}", "Timestamp: shared[0].Timestamp}")},
	},
	{
		name: "S2-merge-respects-snapshots", guard: inSimulation("TestMergeRaisesNoWatermarkAboveASnapshot"), expected: `the snapshot is not readable`,
		edits: []edit{replace("own == left.Watermark ||", "true ||")},
	},
	{
		name: "S2-merge-resets-cache", guard: inSimulation("TestLeaderCacheMissesNoWriteBetweenASplitAndAMerge"), expected: wrongRead,
		edits: []edit{replace("r.host.Cache().newOwner()", "l.evaluator.cacheOwner")},
	},
	{
		name: "S2-merge-carries-retries", guard: inSimulation("TestFirstAttemptAfterAMergeFindsItsRetry"), expected: `the request was applied twice`,
		edits: []edit{replace("l.evaluator.retryHighWater = l.HighWater", "")},
	},
	{
		name: "S2-seal-needs-every-replica", guard: inSimulation("TestMergeWaitsForEveryReplicaOfTheRightShard"), expected: wrongRead,
		edits: []edit{skipAbsorbCheck, replace("case flushedCount == len(r.state.Shard.Replicas):", "case r.merge.isFlushed:")},
	},
	{
		name: "S2-sealed-replica-keeps-keys", guard: inSimulation("TestSealedReplicaKeepsItsKeysUntilItIsAbsorbed"), expected: wrongRead,
		edits: []edit{skipAbsorbCheck, skipOrphanedSpan, replace("!s.claims.isAwaited(id) && ", "")},
	},
	{
		name: "S2-reservation-keeps-keys", guard: inSimulation("TestSealedReplicaKeepsItsKeysDuringASnapshotOfTheLeftShard"), expected: lostWrite,
		edits: []edit{skipAbsorbCheck, skipOrphanedSpan, replace("left.isReserved || ", "")},
	},
	{
		name: "S2-flush-before-seal", guard: inSimulation("TestRightShardIsFlushedBeforeItsSeal"), expected: lostWrite,
		edits: []edit{skipAbsorbCheck, replace("s.check(s.config.Engine.FlushUrgently())", "true")},
	},
	{
		name: "S2-state-only-snapshot", guard: inSimulation("TestSnapshotOfAFrozenReplicaKeepsLaterWrites"), expected: lostWrite,
		edits: []edit{replace("slot.replica.HasDataOf(state)", "false")},
	},
	{
		name: "S2-frozen-follower", guard: inSimulation("TestFrozenFollowerAnswersNoRead"), expected: wrongRead,
		edits: []edit{skipOrphanedSpan, replace(" && !r.view.IsFrozen", "")},
	},
	{
		name: "S2-unclaimed-replica-stays", guard: inSimulation("TestSealedReplicaOutlastsItsClaim"), expected: `gave up ID .* although its disk was intact`,
		edits: []edit{replace("right == nil || ", "right != nil && ")},
	},
	{
		name: "S2-overlap-at-startup", guard: inSimulation("TestPowerLossRightAfterSnapshotOfAMergedShard"), expected: wrongRead,
		edits: []edit{skipOrphanedSpan, replace(" || len(s.claims.listOverlapping(descriptor.Span())) > 0", "")},
	},
	{
		name: "S2-seal-names-its-lock", guard: inSimulation("TestSealedShardIsAbsorbedOnlyOnce"), expected: wrongRead,
		edits: []edit{skipAbsorbCheck, replace("merge.Partner.Generation != left.Generation", "false")},
	},
	{
		name: "S2-absorb-needs-freeze", guard: inSimulation("TestOlderEngineDoesNotAbsorbAShardWhoseFreezeItLost"), expected: wrongRead,
		edits: []edit{skipAbsorbCheck},
	},
	{
		name: "S5-truncation-limit", guard: inSimulation("TestLogKeepsEntriesThatTheEngineHasNotFlushed"), expected: `the cluster settles: .* is not serving|unapplied entries .* due to compaction`,
		edits: []edit{replace("limit := (*durableIndexes)[group.Shard]", "limit := ^uint64(0)")},
	},
	{
		name: "N3-fence-on-reads", guard: inSimulation("TestReadWithStaleNameCacheReachesTheSuccessor"), expected: `cleanup violated: a get succeeded at timestamp`,
		edits: []edit{replace("fence != nil && fence.Timestamp <= uint64(read.Timestamp)", "false")},
	},
	{
		name: "N3-fence-before-duplicate", guard: inSimulation("TestRepeatedWriteByNameIsRefusedUntilItsIdempotencyKeyExpires"), expected: `with the predecessor in the name cache`,
		edits: []edit{replace("fence != nil && request.ChecksFenceFirst", "false")},
	},
	{
		name: "id-floor", guard: test{"internal/cluster/catalog", "TestRebuiltShardLearnsOfTenantsAboveTheIDFloor"}, expected: `the first ID after a restart`,
		edits: []edit{replace("max(t.root.IdFloor, floor)", "0")},
	},
	{
		name: "N3-recent-predecessor", guard: inSimulation("TestRepeatedWriteByNameIsRefusedUntilItsIdempotencyKeyExpires"), expected: `with the predecessor in the name cache`,
		edits: []edit{replace("tenant.GetPredecessorDeletedAt() != 0", "false")},
	},
	{
		name: "N3-fence-before-watermark", guard: inSimulation("TestReadByNameIgnoresThePredecessorsWatermark"), expected: `cleanup violated.*snapshot`,
		edits: []edit{replace("!call.Request.Resolved", "!call.Request.Resolved && read.getOldestTimestamp() >= r.state.Watermark")},
	},
	{
		name: "N3-unresolved-attempt", guard: inSimulation("TestRetryAcrossARecreationIsNotAppliedTwice"), expected: `the retry across the re-creation has the wrong outcome`,
		edits: []edit{replace("return !d.request.ChecksFenceFirst", "return true")},
	},
	{
		name: "N3-snapshot-holds-own-id", guard: test{"internal/cluster/catalog", "TestSnapshotHoldsOnlyTheRequestedTenant"}, expected: `expected CODE_TENANT_NOT_FOUND, got error <nil>`,
		edits: []edit{replace("owner.GetId() != request.TenantId", "owner == nil")},
	},
	{
		name: "N4-purge-below-watermark", guard: inSimulation("TestDeletedTenantIsReadableUntilTheWatermarkPasses"), expected: wrongRead,
		edits: []edit{replace("if isPurgeable(fence, d.state.Watermark, d.holds)", "if fence.DeletedAt != 0")},
	},
	{
		name: "G1-snapshot-hold", guard: inSimulation("TestTenantSnapshotOutlastsTheRetention"), expected: `cleanup violated.*snapshot`,
		edits: []edit{replace("min(limit, hold.timestamp)", "min(limit, max(limit, hold.timestamp))")},
	},
	{
		name: "G1-running-time", guard: test{"internal/cluster/catalog", "TestForwardClockStepSweepsNothingEarly"}, expected: `the clock step advanced the safe point`,
		edits: []edit{replace("return min(expired, now.Add(-retention))", "return max(expired, now.Add(-retention))")},
	},
	{
		name: "G2-follower-watermark", guard: inSimulation("TestIsolatedFollowerAnswersNoReadBelowTheWatermark"), expected: `a follower answered below`,
		edits: []edit{replace("knowsWatermark := isChecksum", "knowsWatermark := true")},
	},
	{
		name: "G2-deposed-controller", guard: inSimulation("TestPausedControllerAnswersNoReadBelowTheWatermark"), expected: `a follower answered below`,
		edits: []edit{replace(" - max(age-safePointAgeAllowance, 0)", "")},
	},
	{
		name: "G2-follower-bound-by-tenant", guard: inSimulation("TestFollowerWithAnOutdatedSpanAnswersNoReadBelowTheWatermark"), expected: `a follower answered below`,
		edits: []edit{replace("keyspace.TenantSpan(read.Call.tenant())", "keyspace.Span(d.view.Span)")},
	},
	{
		name: "G4-read-recheck", guard: test{"internal/replica/shard", "TestReadIsCheckedAgainAfterItsFetch/watermark_above_read"},
		expected: `the response code is CODE_KEY_NOT_FOUND`, edits: []edit{watermarkRecheck},
	},
	{
		name: "T11-reused-key", guard: inSimulation("TestReusedIdempotencyKeyIsRefusedAfterAFailover"), expected: `accepted for two different writes`,
		edits: []edit{replace("case !isRepeat:", "case !isRepeat && false:")},
	},
	{
		name: "T11-split-carries-fences", guard: inSimulation("TestRepeatFenceOutlastsSplitsMergesAndRestarts"), expected: `the late attempt of a repeat is accepted`,
		edits: []edit{replace("d.state.RepeatFences", "nil")},
	},
	{
		name: "T11-merge-carries-fences", guard: inSimulation("TestRepeatFenceOutlastsSplitsMergesAndRestarts"), expected: `the late attempt of a repeat is accepted`,
		edits: []edit{replace("right.RepeatFences", "nil")},
	},
	{
		name: "G5-retry-record-expiry", guard: inSimulation("TestIdempotencyKeyExpiresAtTheWatermarkBeforeTheSweep"), expected: `the key outlasted the watermark`,
		edits: []edit{replace("record.Timestamp <= hlc.Timestamp(e.state.Watermark)", "false")},
	},
	{
		name: "S6-no-background-retry", guard: test{"internal/storage/mvcc", "TestDiskErrorInBackgroundWorkIsFatalAndNamesTheFile/pebble-memtable-flush_sync-sst"},
		expected: `only a creation that races with the failure`,
		edits:    []edit{replace("m.engine.getFailure(); err != nil", "m.engine.getFailure(); false")},
	},
	{
		name: "T9-reverse-scan-route", guard: inSimulation("TestReverseScanWithStaleRoutesStartsAtTheLastShard"), expected: wrongRead,
		edits: []edit{replace("!routeReaches(response.Route, span.End)", "false")},
	},
	{
		name: "G4-stale-sweep", guard: test{"internal/storage/mvcc", "TestSweepPlannedBeforeImportIsDropped"}, expected: `a stale sweep was committed`,
		edits: []edit{replace("e.backlogs.find(s.shard) != s.backlog", "false")},
	},
	{
		name: "G3-tombstone-after-last-step", guard: test{"internal/storage/mvcc", "TestKeyWithManyVersionsIsSweptInBoundedStepsWithTombstoneLast"}, expected: `a deleted value reappeared`,
		edits: []edit{replace("return key, nil", "return key, s.sweep.deleteKey(s.walk.newest, 0)")},
	},
	{
		name: "G6-sweep-deadline", guard: test{"internal/storage/mvcc", "TestSweepWaitsUntilItsGarbageJustifiesItsScan"}, expected: `outlasts its deadline`,
		edits: []edit{replace(" || !now.Before(b.deadline)", " || b.deadline.Equal(now)")},
	},
	{
		name: "G6-progress-below-holds", guard: sweepProgressTest, expected: `hold: garbage outlasts the restart`,
		edits: []edit{replace("min(progress,", "max(progress,")},
	},
	{
		name: "G6-merge-resets-progress", guard: sweepProgressTest, expected: `merge: garbage outlasts the restart`,
		edits: []edit{replace("makeProgressKey(shard)", "makeProgressKey(0)")},
	},
	{
		name: "G6-import-resets-progress", guard: sweepProgressTest, expected: `import: garbage outlasts the restart`,
		edits: []edit{replace("tagProgress", "tagLegacyHeld")},
	},
	{
		name: "T3-no-rewind-below-record", guard: inSimulation("TestCurrentReadDoesNotMoveBelowARetryRecord"), expected: `a current read missed an acknowledged transaction`,
		edits: []edit{replace("!write.mutation.StoresVersion()", "false")},
	},
	{
		name: "S8-retry-records", guard: inSimulation("TestIdempotencyKeyOutlastsARebuildForTheRetention"), expected: `a repeat applied again after a rebuild`,
		edits: []edit{replace("s.config.VersionGate.IsActive(clusterversion.Guarded)", "false")},
	},
	{
		name: "G1-reported-time", guard: inSimulation("TestWrongTimeDuringAPartitionShortensNoRetention"), expected: `a wrong clock started cleanup early`,
		edits: []edit{replace("min(now,", "max(now, 0*")},
	},
}
