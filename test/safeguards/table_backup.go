package main

func inTransfer(name string) test { return test{"test/transfer", name} }

// missingFailure is the message of a test whose bad input is accepted.
const missingFailure = `An error is expected but got nil`

// backupSafeguards guard backups, restores and exports (S7).
var backupSafeguards = []safeguard{
	{
		name: "S7-base-catalog", guard: inTransfer("TestBackupRefusesBaseWithTenantThatNeverExisted"), expected: missingFailure,
		edits: []edit{{"internal/tools/backup/base.go", "info.Checksum != b.CatalogChecksum", "info.Checksum == 0"}},
	},
	{
		name: "S7-base-keys", guard: inTransfer("TestBackupRefusesBaseWithOtherKeys/overwrite"), expected: missingFailure,
		edits: []edit{{"internal/tools/backup/create.go", "base != nil", "false"}},
	},
	{
		name: "S7-earlier-timestamps", guard: inTransfer("TestTimestampsFromBeforeARestoreAreRefused"), expected: missingFailure,
		edits: []edit{{"internal/cluster/catalog/restore.go", "root.GetRestore() == nil", "true"}},
	},
	{
		name: "S7-repeated-writes", guard: inTransfer("TestInterruptedRestoreCanBeRepeated"), expected: `overwrote later writes`,
		edits: []edit{{"internal/tools/backup/restore.go", "if isRepeatable {", "if false {"}},
	},
	{
		name: "S7-first-attempt", guard: inTransfer("TestRestoreIsRepeatedAndResumedAfterTheRetention"), expected: missingFailure,
		edits: []edit{{"internal/tools/backup/restore.go", "WithFirstAttempt(ctx, startedAt)", "WithFirstAttempt(ctx, 0*startedAt)"}},
	},
	{
		name: "export-end-marker", guard: test{"internal/tools/bulk", "TestMarkersSpanInputBuffers"}, expected: missingFailure,
		edits: []edit{{"internal/tools/bulk/decode.go", "d.markers.checkEnded()", "nil"}},
	},
	{
		name: "export-record-count", guard: test{"internal/tools/bulk", "TestMissingRecordIsRefusedUnlessMarkersAreRemoved"}, expected: missingFailure,
		edits: []edit{
			{"internal/tools/bulk/markers.go", "recordCount != c.recordCount", "false"},
			{"internal/tools/bulk/markers.go", "!strings.HasSuffix(digits, expectedChecksum)", `!strings.HasSuffix(digits, "")`},
		},
	},
}
