package main

// restartSafeguards are the rules R1 to R5 of docs/guarantees.md.
var restartSafeguards = []safeguard{
	{
		name: "R1-unconfirmed-at-start", guard: inSimulation("TestCopiedDiskWaitsForAVoterThatJoinedAfterTheCopy"), expected: wrongRead,
		edits: []edit{skipRecovery},
	},
	{
		name: "R1-no-acknowledgement", guard: inSimulation("TestDeposedLeaderDoesNotCountACopiedDisk"), expected: `(durability|exact-reads) violated`,
		edits: []edit{{"internal/consensus/member.go", "case !m.activate() ||", "case !m.activate() && m.host.Conditions().WaitsForLeases ||"}},
	},
	{
		name: "R2-sole-voter", guard: inSimulation("TestCopiedSoleVoterWaitsForLaterVoters"), expected: `both led shard`,
		edits: []edit{{"internal/consensus/recovery_bound.go", "!host.IsUnreplicated()", "false"}},
	},
	{
		name: "R3-follower-read", guard: inSimulation("TestUnconfirmedCopyAnswersNoFollowerRead"), expected: `the unconfirmed copy answered`,
		edits: []edit{{"internal/shard/submit.go", " && r.Member.IsConfirmed()", ""}},
	},
}
