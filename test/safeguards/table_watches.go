package main

// watchSafeguards guard watches and cursors (W1 to W3).
var watchSafeguards = []safeguard{
	{
		name: "W1-poll-acquires", guard: inSimulation("TestResolvedTimestampRaisesTheHighWaterMark"), expected: `a resolved timestamp was not kept`,
		edits: []edit{replace("!l.stamper.acquire(call, hlc.Timestamp(request.At), timestamp)", "false")},
	},
	{
		name: "W1-pending-write", guard: inSimulation("TestWatchResolvesNothingAboveAPendingWrite"), expected: `the initial scan has missed a pending write`,
		edits: []edit{replace("hasUnresolved && unresolved <= timestamp", "false")},
	},
	{
		name: "W1-below-pending-write", guard: inSimulation("TestWatchResolvesNothingAboveAPendingWrite"), expected: `a watch resolved timestamp .* without an event`,
		edits: []edit{replace("len(p.writes) > 0", "false")},
	},
	{
		name: "W1-lowest-timestamp", guard: inSimulation("TestWatchContinuesAcrossChangesOfItsShards/same_leader"), expected: `late, after it had resolved|lost or repeated events`,
		edits: []edit{replace("min(lowest, current.timestamp)", "position.segments.getHighestTimestamp()")},
	},
	{
		name: "W2-complete-since", guard: inSimulation("TestWatchDeliversChangesThatLeaveTheLeadersMemory"), expected: `a change that was not in memory is lost`,
		edits: []edit{replace("since < c.completeSince", "false")},
	},
	{
		name: "W2-no-hold", guard: inSimulation("TestWatchStartsAtTheWatermarkAndNotBelow"), expected: `a watch started below the watermark`,
		edits: []edit{replace("request.Operation != wire.Operation_OPERATION_POLL", "true")},
	},
	{
		name: "W3-lineage", guard: inTransfer("TestScanSinceDetectsARollback"), expected: `the scan omits the undone write`,
		edits: []edit{replace("isFound && evidence.AppliedTimestamp <= ended[index].LastTimestamp && evidence.Timestamp <= ended[index].EndTimestamp", "isFound || index >= 0")},
	},
	{
		name: "W3-acquire-applied-timestamp", guard: inSimulation("TestDeposedLeaderRefusesNoCursorOfItsSuccessor"), expected: `a deposed leader has refused a valid cursor`,
		edits: []edit{replace("evidence.AppliedTimestamp", "0")},
	},
	{
		name: "W3-split-carries-lineages", guard: inSimulation("TestWatchContinuesAcrossChangesOfItsShards/split"), expected: `a valid cursor was refused`,
		edits: []edit{replace("Ended: d.lineages.Ended", "")},
	},
	{
		name: "W3-merge-carries-lineages", guard: inSimulation("TestWatchContinuesAcrossChangesOfItsShards/merge"), expected: `a valid cursor was refused`,
		edits: []edit{replace("inherit(absorbed,", "inherit(nil,")},
	},
	{
		name: "cursor-spans", guard: test{"internal/kvclient", "TestForgedCursorReachesNoOtherKeys"}, expected: `a forged span was polled`,
		edits: []edit{replace("!permitted.Covers(s.span)", "permitted == nil")},
	},
	{
		name: "watch-tenant", guard: test{"internal/kvclient", "TestForgedCursorReachesNoOtherKeys"}, expected: `another tenant was polled`,
		edits: []edit{replace("!t.matchesPin(position.tenant)", "false")},
	},
}
