package main

var continuousBackupSafeguards = []safeguard{
	{
		name: "P1-gap", guard: inSimulation("TestReleasedHoldLeavesAGapThatIsNotRestorable/max_lag"), expected: `a gap counts as restorable`,
		edits: []edit{replace("!round.isAfterGap", "previous.Number > 0")},
	},
	{
		name: "P1-closed-window", guard: inSimulation("TestReleasedHoldLeavesAGapThatIsNotRestorable/max_lag"), expected: `a gap counts as restorable`,
		edits: []edit{replace("generation.RestorableUntil == next.Since", "true")},
	},
	{
		name: "P1-whole-full-backup", guard: inSimulation("TestFullBackupContinuesUnderWritesAndAfterAFailover"), expected: `an incomplete full backup counts as restorable|a manifest lists the first object`,
		edits: []edit{replace(" && len(next.MissingSpans) == 0", "")},
	},
	{
		name: "P1-lowest-position", guard: inSimulation("TestUnavailableShardLeavesOtherTenantsRestorable"), expected: `a tenant is restorable without its shard|the window has passed an unavailable shard`,
		edits: []edit{replace("min(next.Until, position.Evidence.Timestamp)", "max(next.Until, position.Evidence.Timestamp)")},
	},
	{
		name: "P1-tenant-window", guard: inSimulation("TestUnavailableShardLeavesOtherTenantsRestorable"), expected: `a tenant is restorable without its shard`,
		edits: []edit{replace("slices.ContainsFunc(spans, position.GetSpan().Overlaps)", "false")},
	},
	{
		name: "P1-history", guard: inSimulation("TestRolledBackClusterStartsANewWindow"), expected: `continues a history that was rolled back`,
		edits: []edit{replace("s.latest.Positions", "selectPositions(listAllSpans(&wire.Evidence{Timestamp: s.latest.Until}), s.latest.Positions)")},
	},
	{
		name: "P1-same-store", guard: inSimulation("TestBackupToAnEmptiedStoreWaitsForAStart"), expected: `the backup has started again in an empty store`,
		edits: []edit{replace("s.Catalog.GetBackup().GetFlushedUntil()", "0")},
	},
	{
		name: "P2-upload-before-progress", guard: inSimulation("TestStoreOutageBeyondTheRetentionStopsNoWriteAndLeavesNoGap/data"), expected: `a failed upload has advanced the window`,
		edits: []edit{replace("err != nil", "false")},
	},
	{
		name: "P2-one-key", guard: inSimulation("TestOtherNodesUploadForAMisconfiguredOne/other_key"), expected: `cannot be decrypted|cannot be decoded`,
		edits: []edit{replace("target.Key.GetID() != request.KeyId", "false")},
	},
	{
		name: "P2-object-is-present", guard: inSimulation("TestOtherNodesUploadForAMisconfiguredOne/other_store"), expected: `is missing`,
		edits: []edit{replace("count > 0", "count < 0")},
	},
	{
		name: "P2-other-node", guard: inSimulation("TestNodeWhoseUploadsHangDelaysOnlyOneRound"), expected: `the node delays every round`,
		edits: []edit{replace("isNodeOutcome &&", "isNodeOutcome && false &&")},
	},
	{
		name: "P3-hold", guard: inSimulation("TestStoreOutageBeyondTheRetentionStopsNoWriteAndLeavesNoGap/manifests"), expected: `the backup has a gap`,
		edits: []edit{replace("min(target, hlc.Timestamp(record.Hold))", "target")},
	},
	{
		name: "P3-hold-after-manifest", guard: inSimulation("TestStoreOutageBeyondTheRetentionStopsNoWriteAndLeavesNoGap/data"), expected: `the backup has a gap`,
		edits: []edit{replace("round.isAfterGap", "true")},
	},
	{
		name: "P3-max-lag", guard: inSimulation("TestReleasedHoldLeavesAGapThatIsNotRestorable/max_lag"), expected: `cleanup stops waiting for the backup`,
		edits: []edit{replace("t.root.RunningNs-record.HoldRunningNs > timeoutNs", "timeoutNs < 0")},
	},
	{
		name: "P3-low-disk", guard: inSimulation("TestReleasedHoldLeavesAGapThatIsNotRestorable/low_disk"), expected: `cleanup stops waiting for the backup`,
		edits: []edit{replace("t.catalog.isBackupHoldSuspended.Load()", "false")},
	},
	{
		name: "P5-own-history", guard: inSimulation("TestRolledBackClusterStartsANewWindow"), expected: `two histories write to one backup`,
		edits: []edit{replace("len(record.OwnUntils) > 0", "false")},
	},
	{
		name: "P4-keep", guard: inSimulation("TestPruningKeepsWhatTheWindowNeedsAndNothingElse"), expected: `the window is shorter than keep`,
		edits: []edit{replace("round.Until.Sub(hlc.Timestamp(oldest.RestorableUntil)) > keep && round.RunningNs-oldest.RunningNs > int64(keep)", "oldest != nil")},
	},
	{
		name: "P4-oldest-generation", guard: inSimulation("TestPruningKeepsWhatTheWindowNeedsAndNothingElse"), expected: `is in a window, and cannot be restored`,
		edits: []edit{replace("latest.Generations[0]", "latest.Generations[len(latest.Generations)-1]")},
	},
	{
		name: "P4-own-cluster", guard: inSimulation("TestBackupRefusesAnUnsafeStore"), expected: `the backup of another cluster is continued`,
		edits: []edit{replace("latest.ClusterId != c.Catalog.ClusterID()", "false")},
	},
}
