package main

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
		name: "fix-connection-limit", guard: test{"internal/connlimit", "TestSilentConnectionsDisplaceOnlyEachOther"}, expected: `Not equal`,
		edits: []edit{{"internal/connlimit/limiter.go", "&l.classes[Unauthenticated]; state.OpenCount == state.Limit", "&l.classes[Unauthenticated]; false"}},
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
		name: "fix-learner-witness-wait", guard: inSimulation("TestRepairOnNodeThatWasCopiedBeforeJoining"), expected: `the cluster settles: .*ROLE_LEARNER`,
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
