package main

var atomicSafeguards = []safeguard{
	{
		name: "bulk-write-duplicates", guard: inSimulation("TestBulkWriteRetriedAcrossASplitTakesEffectOnce"), expected: `overwrote a later put`,
		edits: []edit{replace("findEarlierAttempt(call, step.Key)", "findEarlierAttempt(call, request.Key[:1])")},
	},
	{
		name: "bulk-write-remainder", guard: inSimulation("TestBulkWriteRetriedAcrossASplitTakesEffectOnce"), expected: `overwrote a later put`,
		edits: []edit{replace("!delivery.isUnresolved", "true")},
	},
	{
		name: "bulk-write-condition", guard: inSimulation("TestRangeDeletionSparesLaterWrites"), expected: `removed a later write`,
		edits: []edit{replace("step.Condition", "wire.Condition_CONDITION_NONE")},
	},
	{
		name: "range-deletion-spares-later-writes", guard: inSimulation("TestRangeDeletionSparesLaterWrites"), expected: `removed a later write`,
		edits: []edit{replace("version <= at", "true")},
	},
	{
		name: "range-deletion-first-page", guard: inTransfer("TestLateRangeDeletionSparesLaterPuts"), expected: `a first page without at deleted a key`,
		edits: []edit{replace("len(scanned.Items) > 0", "false")},
	},
	{
		name: "N5-late-change", guard: inSimulation("TestLateChangeUndoesNoLaterOne"), expected: `a late request changed the`,
		edits: []edit{replace("last != nil &&", "false &&")},
	},
	{
		name: "A1-conditions-before-writes", guard: inSimulation("TestFailedConditionAppliesNoItem"), expected: `durability violated.*but its write was refused`,
		edits: []edit{replace("return describeFailedStep(refusal, index, step, timestamp), nil", `for _, step := range call.Request.Steps[:index] {
				e.pending.addStep(p, newPendingWrite(step.Operation, call.tenant(), step.Key, step.Value, timestamp))
			}
			return describeFailedStep(refusal, index, step, timestamp), nil`)},
	},
	{
		name: "A1-pending-keys", guard: inSimulation("TestReadsWaitForEveryKeyOfAPendingBatch"), expected: `a multi-get showed part of a batch`,
		edits: []edit{replace("p.addWrite(to, write)", `if p.addWrite(to, write); write.mutation.ContinuesTransaction {
				delete(p.newestWrites, write.keyHash)
			}`)},
	},
	{
		name: "A1-retry-record", guard: inSimulation("TestBatchRetryReturnsTheFirstResultAfterShardChanges"), expected: `durability violated.*its write also has timestamp`,
		edits: []edit{replace("request.RequestId", "make([]byte, 16)")},
	},
	{
		name: "A2-split-request", guard: inSimulation("TestSplitInsideAKeyGroupIsRefused"), expected: `entry \d+: a split at key "g/b" would divide key group`,
		edits: []edit{replace("if err != nil && call.Request.Operation", "if false && call.Request.Operation")},
	},
	{
		name: "A2-size-split", guard: inSimulation("TestAutomaticSplitsFallBetweenKeyGroups/size"), expected: `no split has separated the groups`,
		edits: []edit{replace(".AlignToGroup()", "")},
	},
	{
		name: "A2-load-split", guard: inSimulation("TestAutomaticSplitsFallBetweenKeyGroups/load"), expected: `no split has separated the groups`,
		edits: []edit{replace(".AlignToGroup()", "")},
	},
	{
		name: "A3-group-limit", guard: inSimulation("TestOversizedGroupRefusesPutsUntilKeysAreDeleted"), expected: `the group has no limit`,
		edits: []edit{replace("byteCount > keyspace.MaxGroupBytes", "false")},
	},
	{
		name: "A3-size-after-delete", guard: inSimulation("TestOversizedGroupRefusesPutsUntilKeysAreDeleted"), expected: `the group stays closed after a delete`,
		edits: []edit{replace("growth.byteCount == 0", "growth.byteCount <= 0")},
	},
	{
		name: "A3-sizes-in-state", guard: inSimulation("TestFullGroupStaysFullAcrossLeadersSplitsAndMerges"), expected: `the group has exceeded its limit`,
		edits: []edit{replace("r.state.LargeGroups", "r.state.LargeGroups[:0]")},
	},
}
