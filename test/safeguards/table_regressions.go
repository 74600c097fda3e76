package main

// regressionSafeguards revert the fixes of past bugs.
var regressionSafeguards = []safeguard{
	{
		name: "fix-overlapping-merges", guard: inSimulation("TestOverlappingMergesLeaveNoShardSealed"), expected: `the cluster settles: .* is merging`,
		edits: []edit{
			replace("case merge != nil:", "case false:"),
			replace("if !isPermitted ||", "if r.state.Merge != nil || !isPermitted ||"),
		},
	},
	{
		name: "fix-busy-merge", guard: inSimulation("TestMergeCompletesWhileTheRightShardIsBusy"), expected: `the merge did not complete under load`,
		edits: []edit{replace("return p.command.Watermark != 0", "return true")},
	},
	{
		name: "fix-stalled-reader", guard: test{"internal/rpc/batchserver", "TestStalledReaderLosesItsMemoryToAWaiter"}, expected: `some memory is still held`,
		edits: []edit{replace("defer state.releaseMemory()", "")},
	},
	{
		name: "fix-connection-limit", guard: test{"internal/rpc/connlimit", "TestSilentConnectionsDisplaceOnlyEachOther"}, expected: `the oldest silent connections stayed open`,
		edits: []edit{replace("&l.classes[Unauthenticated]; state.OpenCount == state.Limit", "&l.classes[Unauthenticated]; false")},
	},
	{
		name: "fix-lost-release", guard: inSimulation("TestLostReleaseDoesNotLeaveAShardWithoutALeader"), expected: `no successor takes a put`,
		edits: []edit{
			replace("m.binding.ledTerm != 0 && m.binding.ledTerm >= e.leaderTerm", "false"),
			replace("m.now() >= e.nextInquiryAt && m.binding.isBound()", "false"),
		},
	},
	{
		name: "fix-unverified-demand", guard: inSimulation("TestUnverifiedClockLeavesNoCeilingDemand"), expected: wrongTimestamp,
		edits: []edit{replace("!isBlocked || s.state.Shard.HasQuorum(s.member.AgreesWithClock)", "true"), demandFilter, skipClusterClockCheck},
	},
	{
		name: "fix-demand-from-clock", guard: inSimulation("TestSuccessiveClockStepsLeaveNoDemand"), expected: `has recorded a ceiling (59m|1h)\S+ ahead of true time`,
		edits: []edit{skipClusterClockCheck, demandFilter},
	},
	{
		name: "fix-rollback-run-history", guard: inSimulation("TestRollbackIsDetectedAfterAnIsolatedRun"), expected: `the cluster settles: .* under an intact ID`,
		edits: []edit{replace("return run.BootId == observed.BootId", "return run != h[len(h)-1] || run.BootId == observed.BootId")},
	},
	{
		name: "fix-unsynced-term", guard: inScript("unsynced_term"), expected: `n1 leads term`,
		edits: []edit{replace("voteRequests = append(voteRequests, message)", "m.sendRaft(message)")},
	},
	{
		name: "fix-bound-pre-candidate", guard: test{"internal/replica/consensus", "TestPreCandidateDoesNotBind"}, expected: `confirmed a binding and then campaigned`,
		edits: []edit{replace("status.RaftState != raft.StateFollower", "status.RaftState == raft.StateLeader")},
	},
	{
		name: "fix-epoch-without-heartbeats", guard: test{"internal/replica/lease", "TestFramesWithoutHeartbeatsExtendAnEpochForALimitedTime"}, expected: `the epoch has the wrong length`,
		edits: []edit{replace(" || now.Monotonic-peer.HeartbeatAt >= 3*Period", "")},
	},
	{
		name: "fix-read-below-old-write", guard: inSimulation("TestCurrentReadDoesNotMoveBelowAnOldPendingWrite"), expected: wrongTimestamp,
		edits: []edit{replace("written >= r.readClock().Add(-maxReadRewind)", "true")},
	},
	{
		name: "fix-recovered-disk", guard: inSimulation("TestStaggeredStallOfAllDisksCostsNoElection"), expected: `the staggered stall caused elections`,
		edits: []edit{replace("now.Monotonic >= s.peakUntil", "true")},
	},
	{
		name: "fix-own-pause", guard: inSimulation("TestPauseOfAllNodesCostsNoElection"), expected: `the pause caused elections`,
		edits: []edit{replace("t.pause.recordTick(now.Monotonic, interval)", "true")},
	},
	{
		name: "fix-timer-congestion", guard: inSimulation("TestRestartBehindSlowQueuesCostsOneElectionForEachShard"), expected: `too many elections`,
		edits: []edit{replace("!w.tickPacer.deferTick(slot)", "true")},
	},
	{
		name: "fix-urgent-tick", guard: inSimulation("TestRestartBehindSlowQueuesCostsOneElectionForEachShard"), expected: `the put waited`,
		edits: []edit{replace("r.hasDeadlines() ||", "")},
	},
	{
		name: "fix-slow-sync-election", guard: inSimulation("TestElectionsAllowForSlowSyncs"), expected: `slow syncs caused too many elections`,
		edits: []edit{replace("max(m.host.Conditions().SyncLatency, m.getMajoritySyncLatency())", "time.Duration(0)")},
	},
	{
		name: "fix-transfer-election", guard: inSimulation("TestLeadershipTransferCostsOneElection"), expected: `a handoff did not cost exactly one election`,
		edits: []edit{replace("if release.HasSuccessor {", "if false {")},
	},
}
