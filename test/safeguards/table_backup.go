package main

func inTransfer(name string) test { return test{"test/transfer", name} }

// backupSafeguards guard backups, restores and exports (S7).
var backupSafeguards = []safeguard{
	{
		name: "S7-base-catalog", guard: inTransfer("TestBackupRefusesBaseWithTenantThatNeverExisted"), expected: `got nil\.\s+Test:.*\s+Messages:\s+\["backup" .* did not fail`,
		edits: []edit{replace("info.Checksum != b.CatalogChecksum", "info.Checksum == 0")},
	},
	{
		name: "S7-base-keys", guard: inTransfer("TestBackupRefusesBaseWithOtherKeys/overwrite"), expected: `got nil\.\s+Test:.*\s+Messages:\s+\["backup" .* did not fail`,
		edits: []edit{replace("base != nil", "false")},
	},
	{
		name: "S7-earlier-timestamps", guard: inTransfer("TestTimestampsFromBeforeARestoreAreRefused"), expected: `got nil\.\s+Test:.*\s+Messages:.* "--(at|since)" .* did not fail`,
		edits: []edit{replace("root.GetRestore() == nil", "true")},
	},
	{
		name: "S7-repeated-writes", guard: test{"test/compatibility", "TestOvertakenRestoreIntoAnEarlierReleaseKeepsLaterWrites"}, expected: `overwrote later writes`,
		edits: []edit{replace("write.StartedAt != 0", "false")},
	},
	{
		name: "S7-first-attempt", guard: inTransfer("TestRestoreIsRepeatedAndResumedAfterTheRetention"), expected: `a restore resumed after the retention`,
		edits: []edit{replace("WithFirstAttempt(ctx, startedAt)", "WithFirstAttempt(ctx, 0*startedAt)")},
	},
	{
		name: "S7-restored-timestamp", guard: test{"internal/backup/restore", "TestTasksWriteEachValueOfTheStateOnce"}, expected: `the state at the restored timestamp differs`,
		edits: []edit{replace("item.Timestamp <= s.write.At", "item.Timestamp <= s.write.At+1")},
	},
	{
		name: "S7-expiry-version", guard: test{"test/compatibility", "TestRestoreOfExpiriesIntoAnEarlierReleaseIsRefusedAtItsStart"}, expected: `the restore failed after it had begun`,
		edits: []edit{replace("!r.hasExpiries()", "true")},
	},
	{
		name: "I1-same-tenant", guard: inTransfer("TestRestoreFromAURLHasTheTenantsAndSettingsOfItsTimestamp"), expected: `"--in-place"\] did not fail`,
		edits: []edit{replace("existingID != tenant.Id", "false")},
	},
	{
		name: "I1-same-cluster", guard: inTransfer("TestRollbackNeedsABackupOfThisClusterOrOfItsSource"), expected: `"--in-place"\] did not fail`,
		edits: []edit{replace("source.ClusterID == info.ClusterId", "true")},
	},
	{
		name: "I1-concurrent-writes", guard: inTransfer("TestRollbackSparesTheWritesOfClientsButNotExpiries"), expected: `the rollback overwrote a client's write`,
		edits: []edit{replace("request.SkipsChangedKeys || request.KeepsLaterWrites", "false")},
	},
	{
		name: "A4-floor-ends-import", guard: inSimulation("TestLateImportMeetsEveryOtherWriter"), expected: `a late import has undone a later one`,
		edits: []edit{replace("l.evaluator.lastWriter.recordWrite(0, l.HighWater)", "")},
	},
	{
		name: "A4-merge-ends-import", guard: inSimulation("TestLateImportMeetsEveryOtherWriter"), expected: `a late import has undone a later one`,
		edits: []edit{replace("l.evaluator.lastWriter.recordWrite(0, l.HighWater)", "")},
	},
	{
		name: "I1-fence", guard: inSimulation("TestRollbackFenceOutlastsSplitsMergesAndRestarts"), expected: `the write of an ended rollback is accepted`,
		edits: []edit{replace("request.SkipsChangedKeys", "false")},
	},
	{
		name: "I1-split-carries-fences", guard: inSimulation("TestRollbackFenceOutlastsSplitsMergesAndRestarts"), expected: `the write of an ended rollback is accepted`,
		edits: []edit{replace("d.state.RollbackFences", "nil")},
	},
	{
		name: "I1-merge-carries-fences", guard: inSimulation("TestRollbackFenceOutlastsSplitsMergesAndRestarts"), expected: `the write of an ended rollback is accepted`,
		edits: []edit{replace("right.RollbackFences", "nil")},
	},
	{
		name: "I1-hold", guard: inSimulation("TestRollbackOutlastsTheRetentionAndItsController"), expected: `the rollback did not succeed`,
		edits: []edit{replace("hold != nil", "false")},
	},
	{
		name: "export-end-marker", guard: test{"internal/tools/bulk", "TestMarkersSpanInputBuffers"}, expected: `a truncated export was accepted`,
		edits: []edit{replace("d.markers.checkEnded()", "nil")},
	},
	{
		name: "export-record-count", guard: test{"internal/tools/bulk", "TestMissingRecordIsRefusedUnlessMarkersAreRemoved"}, expected: `an export with a missing record was accepted`,
		edits: []edit{
			replace("recordCount != c.recordCount", "false"),
			replace("!strings.HasSuffix(digits, expectedChecksum)", `!strings.HasSuffix(digits, "")`),
		},
	},
}
