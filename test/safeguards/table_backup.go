package main

func inTransfer(name string) test { return test{"test/transfer", name} }

// missingFailure is the message for a command that exits with status 0.
const missingFailure = `An error is expected but got nil`

// backupSafeguards guard backups, restores and exports (S7).
var backupSafeguards = []safeguard{
	{
		name: "S7-base-catalog", guard: inTransfer("TestBackupRefusesBaseWithTenantThatNeverExisted"), expected: missingFailure,
		edits: []edit{{"internal/backup/base.go", "info.Checksum != b.CatalogChecksum", "info.Checksum == 0"}},
	},
	{
		name: "S7-base-keys", guard: inTransfer("TestBackupRefusesBaseWithOtherKeys/overwrite"), expected: missingFailure,
		edits: []edit{{"internal/backup/create.go", "base != nil", "false"}},
	},
	{
		name: "S7-earlier-timestamps", guard: inTransfer("TestTimestampsFromBeforeARestoreAreRefused"), expected: missingFailure,
		edits: []edit{{"internal/catalog/restore.go", "root.GetRestore() == nil", "true"}},
	},
}
