package main

const atomicBatchFile = "internal/replica/shard/atomic_batch.go"

var atomicSafeguards = []safeguard{
	{
		name: "A1-conditions-before-writes", guard: inSimulation("TestFailedConditionAppliesNoItem"), expected: `durability violated.*but its write was refused`,
		edits: []edit{{atomicBatchFile, "return describeFailedStep(refusal, index, step, timestamp), nil", `for _, step := range call.Request.Steps[:index] {
				e.pending.addStep(p, newPendingWrite(step.Operation, call.tenant(), step.Key, step.Value, timestamp))
			}
			return describeFailedStep(refusal, index, step, timestamp), nil`}},
	},
	{
		name: "A1-pending-keys", guard: inSimulation("TestReadsWaitForEveryKeyOfAPendingBatch"), expected: `a multi-get showed part of a batch`,
		edits: []edit{{atomicBatchFile, "p.addWrite(to, write)", `if p.addWrite(to, write); write.mutation.ContinuesTransaction {
				delete(p.newestWrites, write.keyHash)
			}`}},
	},
	{
		name: "A1-retry-record", guard: inSimulation("TestBatchRetryReturnsTheFirstResultAfterShardChanges"), expected: `durability violated.*its write also has timestamp`,
		edits: []edit{{atomicBatchFile, "RecordRetry: true", "RecordRetry: false"}},
	},
	{
		name: "A2-split-request", guard: inSimulation("TestSplitInsideAKeyGroupIsRefused"), expected: `entry \d+: a split at key "g/b" would divide key group`,
		edits: []edit{{"internal/replica/shard/write.go", "if err != nil && call.Request.Operation", "if false && call.Request.Operation"}},
	},
	{
		name: "A2-size-split", guard: inSimulation("TestAutomaticSplitsFallBetweenKeyGroups/size"), expected: `no split has separated the groups`,
		edits: []edit{{"internal/storage/mvcc/split_key.go", ".AlignToGroup()", ""}},
	},
	{
		name: "A2-load-split", guard: inSimulation("TestAutomaticSplitsFallBetweenKeyGroups/load"), expected: `no split has separated the groups`,
		edits: []edit{{"internal/replica/shard/load.go", ".AlignToGroup()", ""}},
	},
	{
		name: "A3-group-limit", guard: inSimulation("TestOversizedGroupRefusesPutsUntilKeysAreDeleted"), expected: `the group has no limit`,
		edits: []edit{{"internal/replica/shard/group_limit.go", "isOversized && putBytes > 0", "false"}},
	},
	{
		name: "A3-measurement-after-delete", guard: inSimulation("TestOversizedGroupRefusesPutsUntilKeysAreDeleted"), expected: `the group stays closed after a delete`,
		edits: []edit{{"internal/replica/shard/group_limit.go", "needsMeasurement || isOversized", "needsMeasurement"}},
	},
}
