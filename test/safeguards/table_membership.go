package main

// membershipSafeguards keep a node ID, and its data, for as long as a shard needs them.
var membershipSafeguards = []safeguard{
	{
		name: "S3-displaced-node-returns", guard: inSimulation("TestMajorityReturnsAfterBootingWithoutItsVolumes"), expected: `gave up ID \d+ for \d+, although its disk was intact`,
		edits: []edit{replace("previous.Retired, previous.Displaced = true, true", "previous.Retired = true")},
	},
	{
		name: "S3-needed-node-is-not-lost", guard: inSimulation("TestNodeThatAShardNeedsIsNotDeclaredLost"), expected: `does not contain .*no majority of shard 1`,
		edits: []edit{replace("case neededBy[id] != 0:", "case false:")},
	},
	{
		name: "S3-recorded-release", guard: inSimulation("TestRolledBackApproverAbortsNoRecordedDeclaration"), expected: `retired after it had served`,
		edits: []edit{replace("reports[id].GetHasReleasedDeclaration()", "reports[id] != nil")},
	},
}
