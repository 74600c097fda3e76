package main

// proofSafeguards keep the boot record (R1), the checkpoint (R4) and a node's answers (R2) correct.
var proofSafeguards = []safeguard{
	{
		name: "R1-log-sequence", guard: inSimulation("TestRollbackOfOneDirectoryLosesNoWrite/log"), expected: wrongRead,
		edits: []edit{replace("uint64(s.startSequence) >= observed.Sequence && ", "")},
	},
	{
		name: "R1-every-sync", guard: inSimulation("TestRolledBackDiskWaitsForItsObserver/volume_snapshot_in_the_same_boot"), expected: wrongRead,
		edits: []edit{replace("return s.config.BootMemory.SaveObservedSync(observed)", "return nil")},
	},
	{
		name: "R1-last-run", guard: inSimulation("TestDiskThatWasRolledBackOnAnotherMachineIsUnconfirmed"), expected: wrongRead,
		edits: []edit{replace("{observed.BootId, record.BootId}", "{uint64(runs.GetBoot())}")},
	},
	{
		name: "R1-interrupted-start", guard: test{"internal/replica/store", "TestConfirmationsSurviveACrashAfterTheFirstSyncOfARun"}, expected: `voided the proof`,
		edits: []edit{replace("{observed.BootId, record.BootId}", "{observed.BootId}")},
	},
	{
		name: "R1-destroyed-replica", guard: inSimulation("TestOlderEngineDoesNotReviveADestroyedReplica"), expected: `both led shard|exact-reads violated`,
		edits: []edit{replace("t.sum < recordedSum", "false")},
	},
	{
		name: "R1-record-before-log-removal", guard: test{"internal/replica/store", "TestDestroyedReplicaKeepsItsLogUntilTheTombstoneIsRecorded"}, expected: `whether the log exists`,
		edits: []edit{replace("s.tombstones.recordDestroyed(raftlog.GroupID{Shard: slot.id, Replica: id}, minReplica)", "s.config.Log.RemoveGroup(raftlog.GroupID{Shard: slot.id, Replica: id})")},
	},
	{
		name: "R1-record-before-acknowledgement", guard: test{"internal/replica/store", "TestSyncIsAcknowledgedOnlyAfterTheBootRecord"}, expected: `lacks an acknowledged sync`,
		edits: []edit{replace("s.syncer.getAcknowledgedSequence()", "s.config.Log.SyncedSequence()")},
	},
	{
		name: "R1-durable-floor", guard: test{"internal/replica/store", "TestConfirmationOutlastsTheProcessWithItsFloor"}, expected: `the restart lost the floor`,
		edits: []edit{replace("w.store.peers.RaiseFloor(floor)", "")},
	},
	{
		name: "R1-atomic-record", guard: test{"internal/storage/bootmemory", "TestInterruptedSaveKeepsThePreviousRecord"}, expected: `is corrupt`,
		edits: []edit{replace(` + ".tmp"`, "")},
	},
	{
		name: "R2-no-earlier-run", guard: test{"internal/replica/store", "TestQueuedMessageOfAnEarlierRunIsDropped"}, expected: `the message was delivered`,
		edits: []edit{replace("received.boot != w.conditions.Peers.GetPeer(received.node).Boot", "false")},
	},
	{
		name: "R2-log-without-state", guard: test{"internal/replica/store", "TestNodeAnswersForAnAbsentReplicaOnlyWithoutALog"}, expected: `omits a log`,
		edits: []edit{replace("if isQuery && ", "if isQuery || false && ")},
	},
	{
		name: "R2-destroyed-answer", guard: test{"internal/replica/store", "TestNodeAnswersForAnAbsentReplicaOnlyWithoutALog"}, expected: `omits the destruction`,
		edits: []edit{replace("message, true)", "message, false)")},
	},
	{
		name: "R2-forgotten-acknowledgement", guard: test{"internal/replica/store", "TestCommitIndexBeyondTheLogStopsTheStore"}, expected: `the store kept running`,
		edits: []edit{replace("message.Raft.GetCommit() > lastIndex", "false")},
	},
	{
		name: "R4-exempts-silent-peer", guard: inSimulation("TestRebootedNodeServesWhileAZoneHasBeenDown"), expected: `expected success: .* put `,
		edits: []edit{replace("s.checkpointer.inherited.Load()", "nil")},
	},
	{
		name: "R4-exclusion-before-sync", guard: test{"internal/replica/store", "TestCheckpointNamesASyncThatFollowsTheExclusion"}, expected: `the exclusion is not in the log`,
		edits: []edit{replace("s.peers.ExcludeSilentPeers()", "s.peers.GetView().ListLivePeers()")},
	},
	{
		name: "R4-cycle-before-sync", guard: test{"internal/replica/store", "TestCheckpointWaitsForTheCycleInProgress"}, expected: `preceded the end of the cycle`,
		edits: []edit{replace("w.post(input{action: reached.Set})", "_ = w; reached.Set()")},
	},
	{
		name: "R4-commit-before-readmission", guard: test{"internal/replica/store", "TestPeerIsReadmittedOnlyAfterTheCatalogCommits"}, expected: `readmitted before the commit`,
		edits: []edit{replace("c.committed = nil", "c.committed = nil; s.peers.AllowPeers(next)")},
	},
	{
		name: "R4-durable-exclusion", guard: test{"internal/replica/store", "TestPeerIsReadmittedOnlyAfterTheCatalogCommits"}, expected: `a restart readmitted the peer`,
		edits: []edit{replace(" allowList: record.AllowList,", "")},
	},
	{
		name: "R4-commit-before-inheritance", guard: test{"internal/replica/store", "TestCheckpointIsInheritedOnlyUnderThePresentRun"}, expected: `inherited before the commit`,
		edits: []edit{replace("c.compareAndSwap(stored, next); err != nil", "c.compareAndSwap(stored, next); err != nil && !isInherited")},
	},
	{
		name: "R4-stored-runs", guard: test{"internal/replica/store", "TestCheckpointIsInheritedOnlyUnderThePresentRun"}, expected: `names the peer's new run`,
		edits: []edit{replace("slices.Concat(stored.Peers, ", "slices.Concat(")},
	},
	{
		name: "R4-disk-includes-sync", guard: test{"internal/replica/store", "TestDiskWithoutTheCheckpointsSyncStopsTheStore"}, expected: `the store accepted the checkpoint`,
		edits: []edit{replace("!runs.Includes(observed)", "false")},
	},
	{
		name: "R4-delayed-update", guard: test{"internal/cluster/catalog", "TestCheckpointIsReplacedOnlyByALaterSyncOfTheSameDisk"}, expected: `a delayed request replaced`,
		edits: []edit{replace("> request.ExpectedSequence", "> 0")},
	},
	{
		name: "R4-rolled-back-update", guard: test{"internal/cluster/catalog", "TestCheckpointIsReplacedOnlyByALaterSyncOfTheSameDisk"}, expected: `a rolled-back disk replaced`,
		edits: []edit{replace("RunHistory(request.Runs)", "RunHistory(nil)")},
	},
}
