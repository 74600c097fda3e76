package main

const earlyExpiry, missedExpiry = `has expired early`, `has not expired`

// expirySafeguards guard expiring keys (E1 to E3).
var expirySafeguards = []safeguard{
	{
		name: "E1-version-condition", guard: inSimulation("TestOverwriteThatRacesWithAnExpirySurvives"), expected: `an expiry has deleted a later put`,
		edits: []edit{replace("expiresAt == 0 || expiresAt > call.expiries.latest", "expiresAt = expiry.ExpiresAt; false")},
	},
	{
		name: "E1-fenced-tenant", guard: inSimulation("TestExpirySkipsADeletedTenant"), expected: `follows the fence of tenant`,
		edits: []edit{replace(" || l.evaluator.findFence(tenant) != nil", ""), replace("r.fences[expiry.Key.Tenant()] != nil || ", "")},
	},
	{
		name: "E1-pending-fence", guard: inSimulation("TestExpirySkipsATenantWhoseFenceIsPending"), expected: `follows the fence of tenant`,
		edits: []edit{{"E1-fenced-tenant", " || l.evaluator.findFence(tenant) != nil", ""}},
	},
	{
		name: "E1-disk-space", guard: inSimulation("TestExpiriesWaitForSpaceOnExhaustedDisks"), expected: `an expiry was written to exhausted disks`,
		edits: []edit{replace("r.delayWrite(call, spaceCode)", "false")},
	},
	{
		name: "E1-cluster-version", guard: test{"test/compatibility", "TestEarlierReleaseIsSentNoExpiry"}, expected: `a value was stored without its expiry`,
		edits: []edit{replace("case !isActive:", "case !isActive && false:")},
	},
	{
		name: "E1-copy-by-earlier-client", guard: test{"test/compatibility", "TestEarlierReleaseCopiesNoKeyWithoutItsExpiry"}, expected: `copied a value without its expiry`,
		edits: []edit{replace("!request.AcceptsExpiries", "false")},
	},
	{
		name: "E2-majority-of-clocks", guard: inSimulation("TestWrongClocksAndTimestampsExpireNothingEarly/fast_leader"), expected: earlyExpiry,
		edits: []edit{replace("readClock(other) >= clock", "true")},
	},
	{
		name: "E2-cluster-time", guard: inSimulation("TestWrongClocksAndTimestampsExpireNothingEarly/step_of_all_clocks"), expected: earlyExpiry,
		edits: []edit{replace("min(passed, d.readClock())", "passed")},
	},
	{
		name: "E2-start-of-ttl", guard: inSimulation("TestWrongClocksAndTimestampsExpireNothingEarly/slow_leader_at_the_put"), expected: earlyExpiry,
		edits: []edit{replace("max(timestamp, d.computeLatestTime())", "timestamp")},
	},
	{
		name: "E3-split-carries-flag", guard: inSimulation("TestExpiriesContinueAcrossChangesOfTheirShard/split"), expected: missedExpiry,
		edits: []edit{replace("= d.state.HasExpiries", "= false")},
	},
	{
		name: "E3-merge-carries-flag", guard: inSimulation("TestExpiriesContinueAcrossChangesOfTheirShard/merge"), expected: missedExpiry,
		edits: []edit{replace("right.HasExpiries", "false")},
	},
	{
		name: "E3-merge-resets-schedule", guard: inSimulation("TestExpiriesContinueAcrossChangesOfTheirShard/merge_into_a_shard_with_expiries"), expected: missedExpiry,
		edits: []edit{replace("l.closeExpirer()", "")},
	},
	{
		name: "E3-rebuild-sets-flag", guard: inSimulation("TestRebuiltShardExpiresItsKeys"), expected: `the key expires`,
		edits: []edit{replace(">= clusterversion.Extended", "< clusterversion.Extended")},
	},
}
