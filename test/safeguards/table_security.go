package main

// acceptedRevokedToken is a message of the tests in internal/security/auth.
const acceptedRevokedToken = `expected: "un\w+"\s+actual  : "ok"`

// securitySafeguards guard the promises of docs/security.md.
var securitySafeguards = []safeguard{
	{
		name: "snapshot-role", guard: test{"test/security", "TestReadAllTokenSharesSnapshotsOnlyWithItsRole"}, expected: "released by another role",
		edits: []edit{replace("origin.IsReadAllToken && !stored.IsFromReadAllToken", "false")},
	},
	{
		name: "snapshot-tenant-role", guard: test{"test/security", "TestReadAllTokenSharesSnapshotsOnlyWithItsRole"}, expected: "released by another role",
		edits: []edit{replace("origin.IsTenantToken && !stored.IsFromTenantToken", "false")},
	},
	{
		name: "revocation-from-peers", guard: test{"internal/security/auth", "TestCutOffNodePullsFromAnyOneNeighbor"}, expected: acceptedRevokedToken,
		edits: []edit{replace("a.replicator.pullFromNeighbors(ctx)", "false")},
	},
	{
		name: "revocation-after-restart", guard: test{"internal/security/auth", "TestRestartedNodeWaitsForItsLastRevocation"}, expected: acceptedRevokedToken,
		edits: []edit{replace(" && a.revocation.canEnforceRevocations()", "")},
	},
	{
		name: "revoked-ids-after-restart", guard: test{"internal/security/auth", "TestRestartedNodeBesideAnOutdatedLogRefusesOnlyRevokedTokens"}, expected: acceptedRevokedToken,
		edits: []edit{replace("a.revocation.isRevokedInStorage(getSequence(principal.token.Id))", "false")},
	},
	{
		name: "token-checkpoint", guard: test{"internal/security/auth", "TestDeletedTokenStaysRevokedOnANodeThatMissedItsRevocation"}, expected: "the node accepts a revoked token",
		edits: []edit{replace("SetBytes(checkpoint.RevokedIds), checkpoint.LastRevocation", "SetBytes(nil), checkpoint.LastRevocation")},
	},
	{
		name: "late-token-creation", guard: test{"internal/security/auth", "TestDelayedCreationRestoresNoDeletedToken"}, expected: "the node accepts a revoked token",
		edits: []edit{replace("case after != nil &&", "case false &&")},
	},
	{
		name: "late-token-append", guard: test{"internal/security/auth", "TestDelayedRevocationTakesNoPlaceOfADeletedEntry"}, expected: "the node accepts a revoked token",
		edits: []edit{replace("put, makeCheckpointCheck(a.checkpointVersion)", "put")},
	},
	{
		name: "tokens-on-isolated-node", guard: test{"internal/security/auth", "TestIsolatedNodeRefusesTokensUntilOneNeighborAnswers"}, expected: acceptedRevokedToken,
		edits: []edit{replace("a.replicator.hasLostAllNeighbors()", "false")},
	},
	{
		name: "token-verified-clock", guard: test{"internal/security/auth", "TestUnverifiedClockJudgesNoExpiry"}, expected: acceptedRevokedToken,
		edits: []edit{replace("!reading.IsUnverified", "true")},
	},
	{
		name: "quota-spares-reads", guard: inSimulation("TestWriteQuotaIsSharedByNodesAndRefusesNoRead"), expected: "a read was refused",
		edits: []edit{replace("request.MayStore()", "false")},
	},
	{
		name: "tokens-in-cut-off-group", guard: test{"internal/security/auth", "TestCutOffGroupRefusesTokensAtTheMaximumTableAge"}, expected: acceptedRevokedToken,
		edits: []edit{replace("a.table.age.getAge() >= maxAge", "false")},
	},
}
