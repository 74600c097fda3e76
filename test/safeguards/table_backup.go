package main

func inTransfer(name string) test { return test{"test/transfer", name} }

// missingFailure is the message of a test whose bad input is accepted.
const missingFailure = `An error is expected but got nil`

// backupSafeguards guard backups, restores and exports (S7).
var backupSafeguards = []safeguard{
	{
		name: "S7-base-catalog", guard: inTransfer("TestBackupRefusesBaseWithTenantThatNeverExisted"), expected: missingFailure,
		edits: []edit{replace("info.Checksum != b.CatalogChecksum", "info.Checksum == 0")},
	},
	{
		name: "S7-base-keys", guard: inTransfer("TestBackupRefusesBaseWithOtherKeys/overwrite"), expected: missingFailure,
		edits: []edit{replace("base != nil", "false")},
	},
	{
		name: "S7-earlier-timestamps", guard: inTransfer("TestTimestampsFromBeforeARestoreAreRefused"), expected: missingFailure,
		edits: []edit{replace("root.GetRestore() == nil", "true")},
	},
	{
		name: "S7-repeated-writes", guard: inTransfer("TestInterruptedRestoreCanBeRepeated"), expected: `overwrote later writes`,
		edits: []edit{replace("if isRepeatable {", "if false {")},
	},
	{
		name: "S7-first-attempt", guard: inTransfer("TestRestoreIsRepeatedAndResumedAfterTheRetention"), expected: missingFailure,
		edits: []edit{replace("WithFirstAttempt(ctx, startedAt)", "WithFirstAttempt(ctx, 0*startedAt)")},
	},
	{
		name: "export-end-marker", guard: test{"internal/tools/bulk", "TestMarkersSpanInputBuffers"}, expected: missingFailure,
		edits: []edit{replace("d.markers.checkEnded()", "nil")},
	},
	{
		name: "export-record-count", guard: test{"internal/tools/bulk", "TestMissingRecordIsRefusedUnlessMarkersAreRemoved"}, expected: missingFailure,
		edits: []edit{
			replace("recordCount != c.recordCount", "false"),
			replace("!strings.HasSuffix(digits, expectedChecksum)", `!strings.HasSuffix(digits, "")`),
		},
	},
}
