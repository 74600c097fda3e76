package main

const rebuildStepsFile = "internal/store/rebuild.go"

// rebuildSafeguards guard the rebuild of a shard from its survivor (S8).
var rebuildSafeguards = []safeguard{
	{
		name: "S8-log-tail", guard: inSimulation("TestRebuildKeepsAWriteThatTheSurvivorHasOnlyLogged"), expected: `is not greater than or equal`,
		edits: []edit{{rebuildStepsFile, "s.hasOrdinaryEntry(slot, state.AppliedIndex+1)", "false"}},
	},
	{
		name: "S8-watermark", guard: inSimulation("TestRebuiltShardRefusesReadsThatAMissedWriteWouldChange"), expected: `Not equal`,
		edits: []edit{{rebuildStepsFile, "= replacement.Floor, replacement.Floor", "= replacement.Floor, 0"}},
	},
	{
		name: "S8-fences", guard: inSimulation("TestRebuiltShardHasTheFenceThatItsSurvivorMissed"), expected: `Not equal`,
		edits: []edit{{rebuildStepsFile, ", Fences: shard.Fences}", "}"}},
	},
}
