package main

// promiseSafeguards are the mechanisms that the five promises rest on. The history checker catches each removal.
var promiseSafeguards = []safeguard{
	{
		name: "ceiling-check", guard: inSimulation("TestIsolatedLeaderServesNoReadAboveItsCeiling"), expected: wrongRead,
		edits: []edit{
			{"internal/replica/shard/ceiling.go", "isBlocked := timestamp > s.getTimestampLimit()", "isBlocked := false"},
			{"internal/replica/shard/invariants.go", " || mutation.Timestamp > ceiling", ""},
		},
	},
	{
		name: "floor", guard: inSimulation("TestWriteIsStampedAboveAnEarlierRead/failover"), expected: wrongRead,
		edits: []edit{{"internal/replica/consensus/leader.go", ", m.binding.getVoteFloor())", ")"}},
	},
	{
		name: "pending-write-wait", guard: inSimulation("TestReadWaitsForAPendingWrite"), expected: wrongRead,
		edits: []edit{{"internal/replica/shard/read.go", "r.findAwaitedProposal(&read); awaited != nil", "r.findAwaitedProposal(&read); false"}},
	},
	{
		name: "sync-before-acknowledgement", guard: inSimulation("TestUnsyncedWriteIsNotAcknowledged"), expected: lostWrite,
		edits: []edit{{"internal/replica/consensus/cycle.go", "waiting.sequence > m.host.Conditions().SyncedSequence", "false"}},
	},
	{
		name: "session-timestamp", guard: inSimulation("TestSessionTimestampOrdersOperationsAcrossShards"), expected: belowSession,
		edits: []edit{
			{"internal/replica/shard/ceiling.go", "max(call.Request.After, call.Request.FirstAttempt)", "call.Request.FirstAttempt"},
			{"internal/replica/shard/read.go", ", given+1)", ")"},
		},
	},
	{
		name: "skew-check", guard: inSimulation("TestLeaderWithWrongClockIssuesNoTimestamp"), expected: wrongTimestamp,
		edits: []edit{skipClusterClockCheck, skipPeerClockCheck, skipGrantClockCheck, skipGrantLimit},
	},
	{
		name: "tenant-fence", guard: inSimulation("TestWriteWithStaleNameCacheReachesTheSuccessor"), expected: `cleanup violated: a put succeeded`,
		edits: []edit{{"internal/replica/shard/write.go", "case fence != nil:", "case false:"}, {invariantsFile, "d.fences[tenant] != nil", "false"}},
	},
	{
		name: "tenant-delete-id", guard: inSimulation("TestLateTenantDeleteKeepsTheSuccessor"), expected: `cleanup violated: a tenant was not found`,
		edits: []edit{{"internal/cluster/catalog/deletion.go", "var isMarked bool", `var isMarked bool
			if current, _, _ := c.ResolveTenant(ctx, name, 0, 0); current != nil {
				id = keyspace.TenantID(current.Id)
			}`}},
	},
	{
		name: "watermark-check", guard: inSimulation("TestReadBelowTheWatermarkIsRefused"), expected: wrongRead,
		edits: []edit{
			{"internal/replica/shard/read.go", "case read.isRefused():", "case false:"},
			watermarkRecheck,
		},
	},
	{
		name: "tombstone-order", guard: inSimulation("TestSweptTombstoneExposesNoOlderVersion"), expected: wrongRead,
		edits: []edit{{"internal/storage/mvcc/sweep.go", "return s.deleteRemainingEntries(iterator)", "return s.deleteKey(iterator.Key(), 0)"}},
	},
	{
		name: "retry-deduplication", guard: inSimulation("TestRetryAfterALostResponseReturnsTheFirstTimestamp"),
		expected: `durability violated.*its write also has timestamp`,
		edits:    []edit{{"internal/replica/shard/duplicate.go", "request.IsFirstAttempt && hlc.Timestamp(request.FirstAttempt) >= e.retryHighWater", "true"}},
	},
	{
		name: "old-disk-detection", guard: inSimulation("TestRolledBackDiskDoesNotHideAnAcknowledgedWrite"), expected: wrongRead,
		edits: []edit{{"internal/replica/lease/runs.go", "return run.BootId == witness.BootId", "return true"}, skipRecovery},
	},
}
