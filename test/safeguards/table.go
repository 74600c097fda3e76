package main

import "slices"

func inSimulation(name string) test { return test{"internal/sim", name} }

// These are messages of the history checker, which sees only what clients send and receive.
const (
	wrongRead      = `exact-reads violated.*key "\w+" showed`
	lostWrite      = `durability violated.*key "\w+" showed`
	belowSession   = `timestamp-order violated.*is not above the session timestamp`
	wrongTimestamp = `clock-bound violated.*from real time`
)

// lostRightHalf is a message of the scenarios that lose a disk after a split.
const lostRightHalf = `expected within .* the right half serves a read`

// staleLease is a message of the simulator, which sees the leaders of all terms.
const staleLease = `served a current read of shard \d+ in term \d+, after term \d+ had a leader`

// trustOutdatedEstimates removes the check that stops a stepped clock until the next heartbeat, which would hide other removals.
var trustOutdatedEstimates = edit{"internal/lease/clock.go", "peer.heartbeatAt >= steppedAt", "true"}

var safeguards = slices.Concat(promiseSafeguards, ruleSafeguards, regressionSafeguards)

// promiseSafeguards are the mechanisms that the five promises rest on. The history checker catches each removal.
var promiseSafeguards = []safeguard{
	{
		name: "ceiling-check", guard: inSimulation("TestIsolatedLeaderServesNoReadAboveItsCeiling"), expected: wrongRead,
		edits: []edit{
			{"internal/shard/ceiling.go", "isBlocked := timestamp > r.getTimestampLimit()", "isBlocked := false"},
			{"internal/shard/apply.go", " || mutation.Timestamp > ceiling", ""},
		},
	},
	{
		name: "floor", guard: inSimulation("TestWriteIsStampedAboveAnEarlierRead/failover"), expected: wrongRead,
		edits: []edit{{"internal/shard/ceiling.go", ", r.getVoteFloor())", ")"}},
	},
	{
		name: "pending-write-wait", guard: inSimulation("TestReadWaitsForAPendingWrite"), expected: wrongRead,
		edits: []edit{{"internal/shard/read.go", "r.findAwaitedProposal(&read); awaited != nil", "r.findAwaitedProposal(&read); false"}},
	},
	{
		name: "sync-before-acknowledgement", guard: inSimulation("TestUnsyncedWriteIsNotAcknowledged"), expected: lostWrite,
		edits: []edit{{"internal/shard/cycle.go", "waiting.sequence > r.host.Conditions().SyncedSequence", "false"}},
	},
	{
		name: "session-timestamp", guard: inSimulation("TestSessionTimestampOrdersOperationsAcrossShards"), expected: belowSession,
		edits: []edit{
			{"internal/shard/ceiling.go", "max(call.Request.After, call.Request.FirstAttempt)", "call.Request.FirstAttempt"},
			{"internal/shard/read.go", ", given+1)", ")"},
		},
	},
	{
		name: "skew-check", guard: inSimulation("TestLeaderWithWrongClockIssuesNoTimestamp"), expected: wrongTimestamp,
		edits: []edit{trustOutdatedEstimates, {"internal/lease/clock.go", "return own >= e.low-maxClockSkew", "return true || own >= e.low-maxClockSkew"}},
	},
	{
		name: "tenant-fence", guard: inSimulation("TestWriteWithStaleNameCacheReachesTheSuccessor"), expected: `cleanup violated: a put succeeded`,
		edits: []edit{{"internal/shard/write.go", "case fence != nil:", "case false:"}},
	},
	{
		name: "tenant-delete-id", guard: inSimulation("TestLateTenantDeleteKeepsTheSuccessor"), expected: `cleanup violated: a tenant was not found`,
		edits: []edit{{"internal/catalog/deletion.go", "var isMarked bool", `var isMarked bool
			if current, _, _ := c.ResolveTenant(ctx, name, 0, 0); current != nil {
				id = keyspace.TenantID(current.Id)
			}`}},
	},
	{
		name: "watermark-check", guard: inSimulation("TestReadBelowTheWatermarkIsRefused"), expected: wrongRead,
		edits: []edit{
			{"internal/shard/read.go", "case read.getOldestTimestamp() < r.state.Watermark:", "case false:"},
			watermarkRecheck,
		},
	},
	{
		name: "tombstone-order", guard: inSimulation("TestSweptTombstoneExposesNoOlderVersion"), expected: wrongRead,
		edits: []edit{{"internal/mvcc/sweep.go", "return s.deleteRemainingEntries(iterator)", "return s.deleteEntry(iterator)"}},
	},
	{
		name: "retry-deduplication", guard: inSimulation("TestRetryAfterALostResponseReturnsTheFirstTimestamp"),
		expected: `durability violated.*its write also has timestamp`,
		edits:    []edit{{"internal/shard/write.go", "request.IsFirstAttempt && hlc.Timestamp(request.FirstAttempt) >= l.retryHighWater", "true"}},
	},
	{
		name: "old-disk-detection", guard: inSimulation("TestRolledBackDiskDoesNotHideAnAcknowledgedWrite"), expected: wrongRead,
		edits: []edit{{"internal/lease/table.go", "author != peer.Boot", "author != peer.Boot && false"}, witnessWait},
	},
}

var (
	watermarkRecheck = edit{"internal/shard/execute.go", "read.getOldestTimestamp() < read.view.watermark.Load()", "false"}
	demandFilter     = edit{"internal/lease/heartbeat.go", "timestamp > now.Timestamp()", "true"}
	peerDiskCheck    = edit{"internal/shard/replica.go", "!r.isDiskConfirmed(from)", "false"}
	ownDiskCheck     = edit{"internal/shard/election.go", " && r.isDiskConfirmed(r.config.Node)", ""}
	// skipAbsorbCheck removes the second check of S2, which would turn a lost write into a rebuilt node.
	skipAbsorbCheck = edit{"internal/store/reshape.go", "own == nil || !own.merge.IsFrozen() || own.descriptor.Generation != right.Generation", "own == nil && false"}
	unanimousVote   = edit{"internal/shard/election.go", "r.recordVote(from, message)", "true"}
	witnessWait     = edit{"internal/shard/replica.go", "r.host.Conditions().WaitsForWitnesses", "false"}
)

// ruleSafeguards are further rules of docs/guarantees.md.
var ruleSafeguards = []safeguard{
	{
		name: "T3-read-raises-high-water", guard: inSimulation("TestWriteIsStampedAboveAnEarlierRead/same_leader"), expected: wrongRead,
		edits: []edit{{"internal/shard/read.go", "if !r.acquire(call, given, timestamp) {",
			"defer func(previous hlc.Timestamp) { l.highWater = previous }(l.highWater)\nif !r.acquire(call, given, timestamp) {"}},
	},
	{
		name: "T5-release-carries-high-water", guard: inSimulation("TestWriteIsStampedAboveAnEarlierRead/handoff"), expected: wrongRead,
		edits: []edit{{"internal/shard/handoff.go", "max(p.floor, l.highWater)", "p.floor"}},
	},
	{
		name: "T5-no-read-after-release", guard: inSimulation("TestLeaderServesNothingAfterItsRelease"), expected: staleLease,
		edits: []edit{{"internal/shard/read.go", "l.phase != phaseServing", "l.phase < phaseServing"}},
	},
	{
		name: "T7-future-timestamp", guard: inSimulation("TestFutureReadDoesNotRaiseLaterTimestamps"), expected: wrongTimestamp,
		edits: []edit{{"internal/shard/ceiling.go", "if timestamp <= r.leader.highWater {", "if true {"}},
	},
	{
		name: "T8-lease", guard: inSimulation("TestIsolatedLeaderServesNoCurrentReadAfterItsLease"), expected: staleLease,
		edits: []edit{{"internal/shard/followers.go", "r.now() < r.getSupport().leaseUntil", "true"}},
	},
	{
		name: "T9-fresh-timestamp", guard: inSimulation("TestFreshScanIncludesAWriteOnAFasterShard"), expected: `current-reads violated.*a current scan`,
		edits: []edit{{"internal/router/visit.go", "fresh = max(fresh, hlc.Timestamp(response.Timestamp))",
			"if timestamp := hlc.Timestamp(response.Timestamp); fresh == after || timestamp < fresh { fresh = timestamp }"}},
	},
	{
		name: "T10-follower-stamp", guard: inSimulation("TestLaggingFollowerAnswersNoReadAboveItsStamp"), expected: wrongRead,
		edits: []edit{{"internal/shard/read.go", "at <= r.state.Stamp && ", "(at <= r.state.Stamp || !isChecksum) && "}},
	},
	{
		name: "T12-pending-condition", guard: inSimulation("TestConditionIncludesPendingWrites"), expected: `a condition was judged wrongly`,
		edits: []edit{{"internal/shard/write.go", "r.leader.visitWrites(tenant, key)", "r.leader.visitWrites(tenant, nil)"}},
	},
	{
		name: "B1-durable-grant", guard: test{"internal/lease", "TestDiskStallStopsTheCeilingButNotTheLease"}, expected: `is not less than or equal to`,
		edits: []edit{{"internal/lease/heartbeat.go", "min(peer.requested, t.maxGranted)", "peer.requested"}},
	},
	{
		name: "B3-no-vote-while-bound", guard: inSimulation("TestBoundFollowerDoesNotVote"), expected: staleLease,
		edits: []edit{{"internal/shard/election.go", "case raftpb.MsgPreVote, raftpb.MsgVote:", "case raftpb.MsgPreVote, raftpb.MsgVote:\nreturn true"}},
	},
	{
		name: "B4-no-vote-after-restart", guard: inSimulation("TestRestartedFollowerDoesNotVoteDuringItsFormerLease"), expected: staleLease,
		edits: []edit{{"internal/shard/replica.go", "r.host.Conditions().WaitsForLeases", "false"}, witnessWait},
	},
	{
		name: "B5-vote-carries-floor", guard: inSimulation("TestWriteIsStampedAboveAReadThatOnlyAVoterGranted"), expected: wrongRead,
		edits: []edit{{"internal/shard/election.go", "response.RejectHint = new(uint64(r.getVoteFloor()))", ""}},
	},
	{
		name: "B5-floor-after-restart", guard: inSimulation("TestWriteIsStampedAboveAnEarlierRead/power_loss"), expected: wrongRead,
		edits: []edit{{"internal/lease/table.go", "endedFloor: maxGranted, ", ""}},
	},
	{
		name: "S1-split-carries-high-water", guard: inSimulation("TestWriteIsStampedAboveAnEarlierRead/split"), expected: wrongRead,
		edits: []edit{{"internal/shard/reshape.go", "right.State.Stamp, right.State.Watermark = r.state.Stamp,", "right.State.Watermark ="}},
	},
	{
		name: "S1-pause-during-split", guard: inSimulation("TestReadWaitsForAPendingSplit"), expected: wrongRead,
		edits: []edit{{"internal/shard/reshape.go", "return p.command.Reshape != nil", "return false"}},
	},
	{
		name: "S1-split-before-snapshot", guard: inSimulation("TestRightHalfSurvivesSnapshotOverSplitAndDiskLoss"), expected: lostRightHalf,
		edits: []edit{{"internal/store/snapshot_install.go", "slot.replica.FindUnappliedSplit(state)", "uint64(0)"}},
	},
	{
		name: "S1-wait-for-right-half", guard: inSimulation("TestRightHalfSurvivesRemovalOfAReplicaThatHasOnlyLoggedTheSplit"), expected: lostRightHalf,
		edits: []edit{{"internal/shard/skipped_split.go", "r.getSplitOffEstablishment() != EstablishmentComplete", "false"}},
	},
	{
		name: "S1-replay-before-removal", guard: inSimulation("TestRightHalfSurvivesRemovalOfAReplicaThatHasNotFlushedTheSplit/removed"), expected: lostRightHalf,
		edits: []edit{{"internal/shard/replica.go", "r.isRemovalKnown && !r.HasUnappliedEntries()", "r.isRemovalKnown"}},
	},
	{
		name: "S1-replay-before-merged-away", guard: inSimulation("TestRightHalfSurvivesRemovalOfAReplicaThatHasNotFlushedTheSplit/merged_away"), expected: lostRightHalf,
		edits: []edit{{"internal/store/lifecycle.go", " && !replica.HasUnappliedEntries()", ""}},
	},
	{
		name: "S1-no-stateless-member", guard: inSimulation("TestChainedSplitsRecoverAfterADiskLoss"), expected: lostRightHalf,
		edits: []edit{{"internal/shard/reshape.go", "case r.mayHaveStatelessMember():", "case false:"}},
	},
	{
		name: "S1-handoff-for-split", guard: inSimulation("TestLeaderThatNeverHadTheRightHalfSplitsItsShard"), expected: `expected within .* the shard changes`,
		edits: []edit{{"internal/shard/skipped_split.go", "(awaitsSplit || awaitsMerge)", "(awaitsSplit && false || awaitsMerge)"}},
	},
	{
		name: "S1-split-carries-fences", guard: inSimulation("TestFenceSurvivesSplitAndMerge"), expected: `the fence is missing after the split`,
		edits: []edit{{"internal/shard/reshape.go", ", Fences: r.listFences(reshape.Created.Span())", ""}},
	},
	{
		name: "S1-split-carries-watermark", guard: inSimulation("TestWatermarkSurvivesSplitAndMerge"), expected: `the watermark fell in the split`,
		edits: []edit{{"internal/shard/reshape.go", "= r.state.Stamp, r.state.Watermark", "= r.state.Stamp, 0"}},
	},
	{
		name: "S2-handoff-for-merge", guard: inSimulation("TestLeaderThatNeverHadTheRightHalfUnlocksItsShard"), expected: `the cluster settles: .* is merging`,
		edits: []edit{{"internal/shard/skipped_split.go", "(awaitsSplit || awaitsMerge)", "(awaitsSplit || awaitsMerge && false)"}},
	},
	{
		name: "S2-merge-carries-high-water", guard: inSimulation("TestMergeKeepsTheReadPromiseOfTheFasterLeader"), expected: wrongRead,
		edits: []edit{{"internal/shard/merge.go", ", hlc.Timestamp(right.Stamp))", ")"}},
	},
	{
		name: "S2-merge-carries-fences", guard: inSimulation("TestFenceSurvivesSplitAndMerge"), expected: `the fence is missing after the merge`,
		edits: []edit{{"internal/shard/reshape.go", "r.putFence(fence)", ""}},
	},
	{
		name: "S2-merge-carries-watermark", guard: inSimulation("TestWatermarkSurvivesSplitAndMerge"), expected: `the watermark fell in the merge`,
		edits: []edit{{"internal/shard/reshape.go", "r.state.Watermark = max(r.state.Watermark, right.Watermark)", ""}},
	},
	{
		name: "S2-one-sided-fence", guard: inSimulation("TestMergeRaisesAFenceThatOnlyOneShardHad"), expected: `the fence is below a write`,
		edits: []edit{{"internal/shard/reshape.go", "Timestamp: r.state.Stamp}", "Timestamp: shared[0].Timestamp}"}},
	},
	{
		name: "S2-merge-respects-snapshots", guard: inSimulation("TestMergeRaisesNoWatermarkAboveASnapshot"), expected: `the snapshot is not readable`,
		edits: []edit{{"internal/shard/merge.go", "own == leftWatermark ||", "true ||"}},
	},
	{
		name: "S2-merge-resets-cache", guard: inSimulation("TestLeaderCacheMissesNoWriteBetweenASplitAndAMerge"), expected: wrongRead,
		edits: []edit{{"internal/shard/reshape.go", "r.host.Cache().newOwner()", "l.cacheOwner"}},
	},
	{
		name: "S2-merge-carries-retries", guard: inSimulation("TestFirstAttemptAfterAMergeFindsItsRetry"), expected: `the request was applied twice`,
		edits: []edit{{"internal/shard/reshape.go", "l.retryHighWater = l.highWater", ""}},
	},
	{
		name: "S2-seal-needs-every-replica", guard: inSimulation("TestMergeWaitsForEveryReplicaOfTheRightShard"), expected: wrongRead,
		edits: []edit{skipAbsorbCheck, {"internal/shard/merge.go", "isComplete = false", ""}},
	},
	{
		name: "S2-sealed-replica-keeps-keys", guard: inSimulation("TestSealedReplicaKeepsItsKeysUntilItIsAbsorbed"), expected: wrongRead,
		edits: []edit{skipAbsorbCheck, {"internal/store/lifecycle.go", "!s.claims.isAwaited(id) && ", ""}},
	},
	{
		name: "S2-reservation-keeps-keys", guard: inSimulation("TestSealedReplicaKeepsItsKeysDuringASnapshotOfTheLeftShard"), expected: lostWrite,
		edits: []edit{skipAbsorbCheck, {"internal/store/claims.go", "left.isReserved || ", ""}},
	},
	{
		name: "S2-flush-before-seal", guard: inSimulation("TestRightShardIsFlushedBeforeItsSeal"), expected: lostWrite,
		edits: []edit{skipAbsorbCheck, {"internal/store/reshape.go", "s.check(s.config.Engine.Flush())", "true"}},
	},
	{
		name: "S2-state-only-snapshot", guard: inSimulation("TestSnapshotOfAFrozenReplicaKeepsLaterWrites"), expected: lostWrite,
		edits: []edit{{"internal/store/snapshot_install.go", "slot.replica.HasDataOf(state)", "false"}},
	},
	{
		name: "S2-frozen-follower", guard: inSimulation("TestFrozenFollowerAnswersNoRead"), expected: wrongRead,
		edits: []edit{{"internal/shard/read.go", " && !r.view.IsFrozen", ""}},
	},
	{
		name: "S2-unclaimed-replica-stays", guard: inSimulation("TestSealedReplicaOutlastsItsClaim"), expected: `gave up ID .* although its disk was intact`,
		edits: []edit{{"internal/store/claims.go", "right == nil || ", "right != nil && "}},
	},
	{
		name: "S2-overlap-at-startup", guard: inSimulation("TestPowerLossRightAfterSnapshotOfAMergedShard"), expected: wrongRead,
		edits: []edit{{"internal/store/lifecycle.go", " || len(s.claims.listOverlapping(descriptor.Span())) > 0", ""}},
	},
	{
		name: "S2-seal-names-its-lock", guard: inSimulation("TestSealedShardIsAbsorbedOnlyOnce"), expected: wrongRead,
		edits: []edit{skipAbsorbCheck, {"internal/shard/merge.go", "merge.Partner.Generation != left.Generation", "false"}},
	},
	{
		name: "S2-absorb-needs-freeze", guard: inSimulation("TestRolledBackNodeDoesNotAbsorbAShardWhoseFreezeItLost"), expected: wrongRead,
		edits: []edit{{"internal/store/reshape.go", "own == nil || !own.merge.IsFrozen() || own.descriptor.Generation != right.Generation", "own == nil && false"}},
	},
	{
		name: "S4-copy-waits-for-witnesses", guard: inSimulation("TestCopiedDiskWaitsForItsVotersWhenAllClocksStepBack"), expected: wrongRead,
		edits: []edit{peerDiskCheck, ownDiskCheck, unanimousVote},
	},
	{
		name: "S4-logged-voter-vouches", guard: inSimulation("TestCopiedDiskWaitsForAVoterThatOnlyItsLogNames/clocks_step_back"), expected: wrongRead,
		edits: []edit{peerDiskCheck, ownDiskCheck, unanimousVote},
	},
	{
		name: "S4-later-voter-vouches", guard: inSimulation("TestCopiedDiskWaitsForAVoterThatJoinedAfterTheCopy"), expected: wrongRead,
		edits: []edit{peerDiskCheck, unanimousVote},
	},
	{
		name: "S4-own-vote", guard: inSimulation("TestCopiedDiskDoesNotCampaignBeforeItsLearnerVouches"), expected: wrongRead,
		edits: []edit{ownDiskCheck, unanimousVote},
	},
	{
		name: "S4-unanimous-vote", guard: inSimulation("TestCopiedLeaderKeepsItsLastWrite"), expected: wrongRead,
		edits: []edit{unanimousVote},
	},
	{
		name: "S4-voucher-for-acknowledgements", guard: inSimulation("TestDeposedLeaderDoesNotCountACopiedDisk"), expected: `(durability|exact-reads) violated`,
		edits: []edit{peerDiskCheck},
	},
	{
		name: "S4-sole-voter-campaign", guard: inSimulation("TestCopiedSoleVoterDoesNotCampaignAfterItLoggedAPromotion"), expected: `the copy campaigned`,
		edits: []edit{ownDiskCheck},
	},
	{
		name: "S4-follower-read", guard: inSimulation("TestUnconfirmedCopyAnswersNoFollowerRead"), expected: `the unconfirmed copy answered`,
		edits: []edit{{"internal/shard/replica.go", " && r.isDiskConfirmed(r.config.Node)", ""}},
	},
	{
		name: "S4-restoration-is-durable", guard: inSimulation("TestCopiedDiskDoesNotVoteInAShardThatItJoinedAfterTheCopy"), expected: wrongRead,
		edits: []edit{{"internal/lease/table.go", " restoration: record.Restoration,", ""}},
	},
	{
		name: "S5-truncation-limit", guard: inSimulation("TestLogKeepsEntriesThatTheEngineHasNotFlushed"), expected: `the cluster settles: .* is not serving`,
		edits: []edit{{"internal/store/log.go", "limit := durableIndexes[group.Shard]", "limit := ^uint64(0)"}},
	},
	{
		name: "N3-fence-on-reads", guard: inSimulation("TestReadWithStaleNameCacheReachesTheSuccessor"), expected: `cleanup violated: a get succeeded at timestamp`,
		edits: []edit{{"internal/shard/read.go", "fence != nil && fence.Timestamp <= uint64(read.Timestamp)", "false"}},
	},
	{
		name: "N4-purge-below-watermark", guard: inSimulation("TestDeletedTenantIsReadableUntilTheWatermarkPasses"), expected: wrongRead,
		edits: []edit{{"internal/shard/apply.go", "fence.DeletedAt != 0 && fence.DeletedAt <= r.state.Watermark", "fence.DeletedAt != 0"}},
	},
	{
		name: "G1-snapshot-hold", guard: inSimulation("TestTenantSnapshotOutlastsTheRetention"), expected: `cleanup violated.*snapshot`,
		edits: []edit{{"internal/store/safe_point.go", "limit = min(limit, hold.timestamp)", ""}},
	},
	{
		name: "G1-running-time", guard: test{"internal/catalog", "TestForwardClockStepSweepsNothingEarly"}, expected: `Should be zero, but was`,
		edits: []edit{{"internal/catalog/safepoint.go", "return min(expired, now.Add(-retention))", "return max(expired, now.Add(-retention))"}},
	},
	{
		name: "G2-follower-watermark", guard: inSimulation("TestIsolatedFollowerAnswersNoReadBelowTheWatermark"), expected: `a follower answered below`,
		edits: []edit{{"internal/shard/read.go", "knowsWatermark := isChecksum", "knowsWatermark := true"}},
	},
	{
		name: "G2-follower-bound-by-tenant", guard: inSimulation("TestFollowerWithAnOutdatedSpanAnswersNoReadBelowTheWatermark"), expected: `a follower answered below`,
		edits: []edit{{"internal/shard/read.go", "keyspace.TenantSpan(call.tenant())", "keyspace.Span(r.view.Span)"}},
	},
	{
		name: "G3-rescan-tombstone-order", guard: test{"internal/mvcc", "TestRescanResumesAfterRestartAndRemovesTombstoneLast"}, expected: `Expected nil, but got`,
		edits: []edit{{"internal/mvcc/rescan.go", "if bytes.Compare(newest, keys.start) < 0 {",
			"if decodeSuffix(newest).kind != kindValue { _ = s.deleteKey(newest, 0) }\nif bytes.Compare(newest, keys.start) < 0 {"}},
	},
	{
		name: "G4-read-recheck", guard: test{"internal/shard", "TestReadIsCheckedAgainAfterItsFetch/watermark_above_read"},
		expected: `the response code is CODE_KEY_NOT_FOUND`, edits: []edit{watermarkRecheck},
	},
	{
		name: "G4-stale-sweep", guard: test{"internal/mvcc", "TestSweepPlannedBeforeImportIsDropped"}, expected: `Should be zero, but was`,
		edits: []edit{{"internal/mvcc/sweep.go", "s.engine.garbage.find(s.shard) != s.index || ", ""}},
	},
}

// regressionSafeguards revert the fixes of past bugs.
var regressionSafeguards = []safeguard{
	{
		name: "fix-overlapping-merges", guard: inSimulation("TestOverlappingMergesLeaveNoShardSealed"), expected: `the cluster settles: .* is merging`,
		edits: []edit{
			{"internal/shard/merge.go", "case merge != nil:", "case false:"},
			{"internal/shard/merge.go", "own == leftWatermark || max(own, leftWatermark) <= limit", "merge == nil && (own == leftWatermark || max(own, leftWatermark) <= limit)"},
		},
	},
	{
		name: "fix-busy-merge", guard: inSimulation("TestMergeCompletesWhileTheRightShardIsBusy"), expected: `the merge did not complete under load`,
		edits: []edit{{"internal/shard/merge.go", "return p.command.Watermark != 0", "return true"}},
	},
	{
		name: "fix-lost-release", guard: inSimulation("TestLostReleaseDoesNotLeaveAShardWithoutALeader"), expected: `expected within .* a successor takes a put`,
		edits: []edit{
			{"internal/shard/election.go", "r.promise.ledTerm != 0 && r.promise.ledTerm >= e.leaderTerm", "false"},
			{"internal/shard/election.go", "r.now() >= e.nextInquiryAt && r.isBound()", "false"},
		},
	},
	{
		name: "fix-unverified-demand", guard: inSimulation("TestUnverifiedClockLeavesNoCeilingDemand"), expected: wrongTimestamp,
		edits: []edit{{"internal/shard/ceiling.go", "!isBlocked || r.state.Shard.HasQuorum(r.agreesWithClock)", "true"}, demandFilter},
	},
	{
		name: "fix-demand-from-clock", guard: inSimulation("TestSuccessiveClockStepsLeaveNoDemand"), expected: `clock-bound violated|expected within .* a new tenant takes a put`,
		edits: []edit{trustOutdatedEstimates, demandFilter},
	},
	{
		name: "fix-rollback-lineage", guard: inSimulation("TestRollbackIsDetectedAfterAnIsolatedRun"), expected: `the cluster settles: .* under an intact ID`,
		edits: []edit{{"internal/lease/table.go", "author != peer.Boot", "_ = author; origin.Lineage[len(origin.Lineage)-1].StartSequence < peer.sequence"}},
	},
	{
		name: "fix-bound-pre-candidate", guard: test{"internal/shard", "TestPreCandidateDoesNotBind"}, expected: `confirmed a binding and then campaigned`,
		edits: []edit{{"internal/shard/promise.go", "status.RaftState != raft.StateFollower", "status.RaftState == raft.StateLeader"}},
	},
	{
		name: "fix-epoch-without-heartbeats", guard: test{"internal/lease", "TestFramesWithoutHeartbeatsExtendAnEpochForALimitedTime"}, expected: `expected: false\s+actual  : true`,
		edits: []edit{{"internal/lease/table.go", " || now.Monotonic-peer.heartbeatAt >= 3*Period", ""}},
	},
	{
		name: "fix-learner-witness-wait", guard: inSimulation("TestRepairOnNodeThatRestartedBeforeJoining"), expected: `the cluster settles: .*ROLE_LEARNER`,
		edits: []edit{{"internal/shard/leader.go", "r.proposeRestoredMembers()", ""}},
	},
	{
		name: "fix-read-below-old-write", guard: inSimulation("TestCurrentReadDoesNotMoveBelowAnOldPendingWrite"), expected: wrongTimestamp,
		edits: []edit{{"internal/shard/read.go", "written >= r.readClock().Add(-maxReadRewind)", "true"}},
	},
	{
		name: "fix-recovered-disk", guard: inSimulation("TestStaggeredStallOfAllDisksCostsNoElection"), expected: `Should be zero, but was`,
		edits: []edit{{"internal/store/log.go", " || now.Monotonic < time.Duration(s.slowUntil.Load())", ""}},
	},
	{
		name: "fix-own-pause", guard: inSimulation("TestPauseOfAllNodesCostsNoElection"), expected: `Should be zero, but was`,
		edits: []edit{{"internal/store/tick.go", "s.pause.recordTick(now.Monotonic)", "true"}},
	},
	{
		name: "fix-slow-sync-election", guard: inSimulation("TestElectionsAllowForSlowSyncs"), expected: `is not less than or equal to "180"`,
		edits: []edit{{"internal/shard/election.go", " + 4*r.host.Conditions().SyncLatency", ""}},
	},
	{
		name: "fix-handoff-election", guard: inSimulation("TestHandoffCostsOneElection"), expected: `expected: 0xc\s+actual  : `,
		edits: []edit{{"internal/shard/promise.go", "release.GetCommit() != 0", "false"}},
	},
}
