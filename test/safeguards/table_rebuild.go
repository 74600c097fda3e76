package main

const rebuildStepsFile = "internal/replica/store/rebuild.go"

// rebuildSafeguards guard the rebuild of a shard from its survivor (S8).
var rebuildSafeguards = []safeguard{
	{
		name: "S8-log-tail", guard: inSimulation("TestRebuildKeepsAWriteThatTheSurvivorHasOnlyLogged"), expected: `is not greater than or equal`,
		edits: []edit{{rebuildStepsFile, "LoggedShard = true,", "LoggedShard = false,"}},
	},
	{
		name: "S8-tail-after-change", guard: inSimulation("TestRebuildKeepsAWriteThatFollowsALoggedChangeOfMembers"), expected: `is not greater than or equal`,
		edits: []edit{{rebuildStepsFile, "changed.HasRemoved(slot.replica.Member.ID())", "changed != nil"}},
	},
	{
		name: "S8-longest-log", guard: test{"internal/cluster/rebuild", "TestLongerLogPrecedesANewerDescriptor"}, expected: `Not equal`,
		edits: []edit{{"internal/cluster/rebuild/plan.go", "survivor := s.findLongestLog(newest, segment.span)", "survivor := newest"}},
	},
	{
		name: "S8-removed-member", guard: inSimulation("TestRebuildDoesNotCountAMemberThatWasRemoved"), expected: `Should NOT be empty`,
		edits: []edit{{"internal/cluster/rebuild/plan.go", "return held != nil && held.Span()", "return held == nil || held.Span()"}},
	},
	{
		name: "S8-rebooted-only-voter", guard: inSimulation("TestRepeatedRebuildReplacesAnOnlyVoterThatHasRebooted"), expected: `Should NOT be empty`,
		edits: []edit{{rebuildStepsFile, "uint64(member.ID()) + 1", "0"}},
	},
	{
		name: "S8-declaration-first", guard: inSimulation("TestRebuildDeclaresNodesLostBeforeItWaitsForASurvivor"), expected: `is catching up`,
		edits: []edit{{"internal/cluster/rebuild/rebuild.go", "r.lagging = lagging", `if lagging != nil { err = wire.InvalidArgumentf("a survivor is catching up") }`}},
	},
	{
		name: "S8-logged-promotion", guard: inSimulation("TestRebuildWaitsForALoggedChangeThatEndsAMajority"), expected: `Should NOT be empty`,
		edits: []edit{{"internal/cluster/rebuild/plan.go", "newest.LoggedShard != nil", "false"}},
	},
	{
		name: "S9-remainder", guard: inSimulation("TestRebuildUsesTheKeysOfAMissedSplit"), expected: `Should not be zero`,
		edits: []edit{{"internal/replica/store/remainders.go", "slot.replica == nil || gate == nil", "true || gate == nil"}},
	},
	{
		name: "S3-leaving-node", guard: inSimulation("TestLeavingNodeReceivesNoReplica"), expected: `Should be empty`,
		edits: []edit{{"internal/replica/store/leaving.go", "member != nil && !member.IsVoter()", "member != nil && false"}},
	},
	{
		name: "S8-watermark", guard: inSimulation("TestRebuiltShardRefusesReadsThatAMissedWriteWouldChange"), expected: `Not equal`,
		edits: []edit{{rebuildStepsFile, "= replacement.Floor, replacement.Floor", "= replacement.Floor, 0"}},
	},
	{
		name: "S8-fences", guard: inSimulation("TestRebuiltShardHasTheFenceThatItsSurvivorMissed"), expected: `Not equal`,
		edits: []edit{{rebuildStepsFile, ", Fences: rebuilt.Fences}", "}"}},
	},
}
