package main

const (
	holdsFile      = "internal/replica/shard/holds.go"
	lostHold       = `the snapshot is not readable`
	leakedVersions = `each node stores only the needed versions`
)

var (
	holdGuard        = inSimulation("TestExactSnapshotHoldsOnlyWhatItSees")
	holdReshapeGuard = inSimulation("TestHoldSurvivesSplitMergeRestartAndRaftSnapshot")
	holdPurgeGuard   = inSimulation("TestExactSnapshotDelaysOnlyThePurgeOfTenantsThatItSees")
)

// holdSafeguards are the mechanisms of exact snapshots.
var holdSafeguards = []safeguard{
	{
		name: "G1-renewal-is-exact", guard: inSimulation("TestExactSnapshotIsRenewedBelowTheSafePoint"), expected: `a snapshot holds more than was kept`,
		edits: []edit{{"internal/cluster/catalog/snapshots.go", "snapshot.Exact && hasExactHold", "hasExactHold"}},
	},
	{
		name: "G2-hold-version", guard: inSimulation("TestOutdatedSafePointChangesNoHold"), expected: lostHold,
		edits: []edit{{holdsFile, "version < minVersion", "false"}},
	},
	{
		name: "G2-catalog-holds", guard: holdPurgeGuard, expected: lostHold,
		edits: []edit{{"internal/replica/store/safe_point.go", "return p.catalogHolds", "return nil"}},
	},
	{
		name: "G2-follower-hold", guard: inSimulation("TestFollowerAnswersAtAHoldOnlyWhileTheCatalogConfirmsIt"), expected: `a follower answered below`,
		edits: []edit{{holdsFile, "read.isHeld(bound, holds)", "read.isHeld(bound, holds) || read.isHeld(bound, d.holds)"}},
	},
	{
		name: "G3-held-version", guard: holdGuard, expected: wrongRead,
		edits: []edit{{"internal/replica/store/sweep.go", "*status.Holds", "mvcc.Holds(nil)"}},
	},
	{
		name: "G3-held-tombstone", guard: holdGuard, expected: wrongRead,
		edits: []edit{{"internal/storage/mvcc/sweep.go", " || walk.hasHeld", ""}},
	},
	{
		name: "G3-rescan-held-tombstone", guard: test{"internal/storage/mvcc", "TestRescanKeepsTheTombstoneOfAVersionThatAnEarlierStepKept"}, expected: `the tombstone must remain`,
		edits: []edit{{"internal/storage/mvcc/rescan.go", "if isResumed {", "if isResumed && false {"}},
	},
	{
		name: "G4-both-timestamps-held", guard: holdGuard, expected: `a read that is not held`,
		edits: []edit{{holdsFile, " && isPermitted(read.Timestamp)", ""}},
	},
	{
		name: "G6-idle-shard-releases", guard: holdGuard, expected: `versions outlasted their hold`,
		edits: []edit{{"internal/replica/shard/watermark.go", "return c.endedHoldVersion > c.state.SafePointVersion", "return false"}},
	},
	{
		name: "G6-release-removes-versions", guard: holdReshapeGuard, expected: leakedVersions,
		edits: []edit{{"internal/storage/mvcc/held_index.go", "s.deletions.getOpenBatch(s.engine.db).Set(makeHeldKey(s.shard, held, getPrefix(key)), nil, nil)", "nil"}},
	},
	{
		name: "N4-purge-respects-holds", guard: holdPurgeGuard, expected: wrongRead,
		edits: []edit{{holdsFile, "(len(holds) == 0 ||", "(true ||"}},
	},
	{
		name: "N4-tombstone-precedes-held-versions", guard: test{"internal/storage/mvcc", "TestRevisitsProceedInBoundedSteps"}, expected: `a scan skips the keys`,
		edits: []edit{{"internal/storage/mvcc/revisit.go", "if walk.hasHeld {", "if false {"}},
	},
	{
		name: "N4-revisit-respects-holds", guard: inSimulation("TestDeletedTenantKeepsOnlyWhatItsRemainingSnapshotsSee"), expected: wrongRead,
		edits: []edit{{"internal/storage/mvcc/revisit.go", " && s.findHold(iterator.Key(), deletedAt) == 0", ""}},
	},
	{
		name: "S1-split-carries-holds", guard: holdReshapeGuard, expected: lostHold,
		edits: []edit{{"internal/replica/shard/apply_reshape.go", "d.holds.SelectSpan(created.Span())", "nil"}},
	},
	{
		name: "S1-split-stores-holds", guard: holdReshapeGuard, expected: lostHold,
		edits: []edit{{"internal/replica/shard/apply_reshape.go", "batch.AddHolds(created.ID(), right.Holds)", ""}},
	},
	{
		name: "S2-merge-adds-holds", guard: inSimulation("TestMergeAddsTheHoldsThatItsWatermarkPasses"), expected: lostHold,
		edits: []edit{{"internal/replica/shard/merge.go", ", HoldChange: change", ""}},
	},
	{
		name: "S2-merge-drops-no-hold", guard: inSimulation("TestRebuiltShardDoesNotEndTheHoldOfItsNeighbour/left"), expected: lostHold,
		edits: []edit{{"internal/replica/shard/merge.go", " || r.wouldMergeDropHold(left, span)", ""}},
	},
	{
		name: "G3-safe-point-not-held", guard: inSimulation("TestHoldsKeepNoVersionOfTheSafePoint"), expected: `a hold has kept a version`,
		edits: []edit{{"internal/storage/mvcc/held_index.go", " && !isNeverHeld(key)", ""}},
	},
	{
		name: "S5-snapshot-carries-holds", guard: holdReshapeGuard, expected: lostHold,
		edits: []edit{{"internal/replica/store/snapshot_send.go", "Holds: export.Shard.Holds.Encode(), ", ""}},
	},
}
