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
		name: "S7-repeated-writes", guard: inTransfer("TestInterruptedRestoreCanBeRepeated"), expected: `overwrote later writes`,
		edits: []edit{replace("if isRepeatable {", "if false {")},
	},
	{
		name: "S7-first-attempt", guard: inTransfer("TestRestoreIsRepeatedAndResumedAfterTheRetention"), expected: `a restore resumed after the retention`,
		edits: []edit{replace("WithFirstAttempt(ctx, startedAt)", "WithFirstAttempt(ctx, 0*startedAt)")},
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
