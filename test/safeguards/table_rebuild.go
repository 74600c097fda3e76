package main

// rebuildSafeguards guard the rebuild of a shard from its survivor (S8).
var rebuildSafeguards = []safeguard{
	{
		name: "S8-log-tail", guard: inSimulation("TestRebuildKeepsAWriteThatTheSurvivorHasOnlyLogged"), expected: `the rebuild lost a logged write`,
		edits: []edit{replace("progress.LastEntry.Index > state.AppliedIndex", "false")},
	},
	{
		name: "S8-uncommitted-split", guard: inSimulation("TestRebuildOfALeftHalfLeavesTheHealthyRightHalfIntact"), expected: `one generation has two descriptors`,
		edits: []edit{replace("!followsUnprovenSplit", "!followsUnprovenSplit || true")},
	},
	{
		name: "S8-tail-after-change", guard: inSimulation("TestRebuildKeepsAWriteThatFollowsALoggedChangeOfMembers"), expected: `the rebuild lost a write after a change of members`,
		edits: []edit{replace(".HasRemoved(slot.replica.Member.ID())", " != nil")},
	},
	{
		name: "S8-longest-log", guard: test{"internal/cluster/rebuild", "TestLongerLogPrecedesANewerDescriptor"}, expected: `the survivor does not have the longest log`,
		edits: []edit{replace("survivor := s.findLongestLog(newest, segment.span)", "survivor := newest")},
	},
	{
		name: "S8-removed-member", guard: inSimulation("TestRebuildDoesNotCountAMemberThatWasRemoved"), expected: `a removed member counted toward the majority`,
		edits: []edit{replace("return held != nil && held.Span()", "return held == nil || held.Span()")},
	},
	{
		name: "S8-rebooted-only-voter", guard: inSimulation("TestRepeatedRebuildReplacesAnOnlyVoterThatHasRebooted"), expected: `the rebooted voter was not replaced`,
		edits: []edit{replace("uint64(member.ID()) + 1", "0")},
	},
	{
		name: "S8-declaration-first", guard: inSimulation("TestRebuildDeclaresNodesLostBeforeItWaitsForASurvivor"), expected: `is catching up`,
		edits: []edit{replace("r.lagging = lagging", `if lagging != nil { err = wire.InvalidArgumentf("a survivor is catching up") }`)},
	},
	{
		name: "S8-logged-promotion", guard: inSimulation("TestRebuildWaitsForALoggedChangeThatEndsAMajority"), expected: `the rebuild ignored a logged promotion`,
		edits: []edit{replace("newest.LoggedShard != nil", "false")},
	},
	{
		name: "S9-orphaned-span", guard: inSimulation("TestRebuildUsesTheKeysOfAMissedSplit"), expected: `the keys of the missed split are lost`,
		edits: []edit{replace("slot.replica == nil || gate == nil", "true || gate == nil")},
	},
	{
		name: "S3-leaving-node", guard: inSimulation("TestLeavingNodeReceivesNoReplica"), expected: `a leaving node received a replica`,
		edits: []edit{replace("member != nil && !member.IsVoter()", "member != nil && false")},
	},
	{
		name: "S8-watermark", guard: inSimulation("TestRebuiltShardRefusesReadsThatAMissedWriteWouldChange"), expected: `the rebuilt shard answered below a missed write`,
		edits: []edit{replace("= replacement.Floor, replacement.Floor", "= replacement.Floor, 0")},
	},
	{
		name: "S8-fences", guard: inSimulation("TestRebuiltShardHasTheFenceThatItsSurvivorMissed"), expected: `the rebuilt shard lacks the fence`,
		edits: []edit{replace(", Fences: rebuilt.Fences}", "}")},
	},
}
