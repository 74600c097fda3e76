package main

// transactionSafeguards guard transactions (X1 to X6).
var transactionSafeguards = []safeguard{
	{
		name: "X2-half-of-the-time", guard: inSimulation("TestBusyKeysCommitAtTheirRateUnderOverload"), expected: `the rate fell under overload`,
		edits: []edit{replace("(call.Deadline-r.now())/2", "time.Hour")},
	},
	{
		name: "A3-locked-writes", guard: inSimulation("TestLockedWritesCountTowardAGroup"), expected: `transactions overfilled a group`,
		edits: []edit{replace("+l.locks.measureWrites(group.start)", "")},
	},
	{
		name: "X1-retry-record", guard: inSimulation("TestRepeatedTransactionReturnsItsFirstResult/z"), expected: `a repeated transaction failed`,
		edits: []edit{replace("; isPrimary {", "; isPrimary && false {")},
	},
	{
		name: "X1-refusal-after-commit", guard: inSimulation("TestRepeatedTransactionReturnsItsFirstResult/z"), expected: `a repeated transaction failed`,
		edits: []edit{replace("response.IsRepeated || (response.Code != wire.Code_CODE_OK && !a.request.IsFirstAttempt)", "false")},
	},
	{
		name: "X1-rejected-retry", guard: inSimulation("TestRepeatedTransactionReturnsItsFirstResult"), expected: `a failed transaction succeeded later`,
		edits: []edit{replace("!call.Request.IsFirstAttempt", "false")},
	},
	{
		name: "X2-write-waits", guard: inSimulation("TestWritesWaitForALock/write"), expected: `a write passed a lock`,
		edits: []edit{replace("call.isGranted", "true")},
	},
	{
		name: "X2-read-lock", guard: inSimulation("TestWritesWaitForALock/read"), expected: `a write passed a lock`,
		edits: []edit{replace("!step.IsWrite()", "false")},
	},
	{
		name: "X2-range-lock", guard: inSimulation("TestWritesWaitForALock/range"), expected: `a write passed a lock`,
		edits: []edit{replace("isActive(other)", "false")},
	},
	{
		name: "X2-expiry-waits", guard: inSimulation("TestExpiryWaitsForALock"), expected: `an expiry passed a lock`,
		edits: []edit{replace("l.locks.isKeyLocked(tenant, key)", "false")},
	},
	{
		name: "X2-read-key", guard: inSimulation("TestChangedReadIsAConflict/key_a"), expected: `missed an applied change`,
		edits: []edit{replace("!step.IsRead", "true")},
	},
	{
		name: "X2-range-change", guard: inSimulation("TestChangedReadIsAConflict/range_a"), expected: `missed an applied change`,
		edits: []edit{replace("check.changedKey = result.Changes[0].Key", "check.unsearched = nil")},
	},
	{
		name: "X2-pending-range-write", guard: inSimulation("TestChangedReadIsAConflict/range_a"), expected: `missed a pending change`,
		edits: []edit{replace("check.observeWrite(&write.mutation)", "_ = write")},
	},
	{
		name: "X2-write-during-search", guard: inSimulation("TestChangedReadIsAConflict/range_a"), expected: `missed a locked change`,
		edits: []edit{replace("check.observeWrite(mutation)", "_ = check")},
	},
	{
		name: "X2-read-below-watermark", guard: inSimulation("TestReadThatCannotBeValidatedIsRefused"), expected: `missed a swept change`,
		edits: []edit{replace("request.ReadTimestamp < r.state.Watermark", "false")},
	},
	{
		name: "X2-recreated-tenant", guard: inSimulation("TestReadThatCannotBeValidatedIsRefused"), expected: `depends on another tenant's keys`,
		edits: []edit{replace("uint64(tenant.CreatedAt)", "0")},
	},
	{
		name: "X3-admission", guard: inSimulation("TestCommitTimestampIsOrderedOnEveryShard"), expected: `a later write is below the transaction`,
		edits: []edit{replace("hlc.Timestamp(call.Request.After)", "hlc.Timestamp(0)")},
	},
	{
		name: "X3-highest-lock", guard: inSimulation("TestCommitTimestampIsOrderedOnEveryShard"), expected: `is below an earlier write`,
		edits: []edit{replace("max(a.commitTimestamp, prepared.response.Timestamp)", "cmp.Or(a.commitTimestamp, prepared.response.Timestamp)")},
	},
	{
		name: "X3-late-lock", guard: inSimulation("TestDuplicatePrepareAfterTheResolutionIsDiscarded"), expected: `is not between that and the stamp`,
		edits: []edit{replace("held.Timestamp <= commit", "commit != 0")},
	},
	{
		name: "X4-read-waits", guard: inSimulation("TestReadsWaitForALock"), expected: `a read passed a lock`,
		edits: []edit{replace("l.locks.blocksRead(read)", "false")},
	},
	{
		name: "X4-follower-read", guard: inSimulation("TestReadsWaitForALock"), expected: `a follower passed a lock`,
		edits: []edit{replace("!r.isReadLocked(read)", "true")},
	},
	{
		name: "X4-no-rewind", guard: inSimulation("TestCurrentReadDoesNotMoveBelowAResolution"), expected: `missed an acknowledged transaction`,
		edits: []edit{replace(" || write.isLocked", "")},
	},
	{
		name: "X4-watermark-below-lock", guard: inSimulation("TestWatermarkStaysBelowALock"), expected: `the watermark passed a lock`,
		edits: []edit{replace("len(record.Writes) == 0", "true")},
	},
	{
		name: "X4-waiting-poll", guard: inSimulation("TestWatchDeliversALockedWrite"), expected: `a watch (missed|resolved) a locked write`,
		edits: []edit{replace("l.locks.limitResolved(emptyUntil, p.span)", "max(emptyUntil, 0)")},
	},
	{
		name: "X4-changes-in-order", guard: inSimulation("TestWatchDeliversALockedWrite"), expected: `a watch (missed|resolved) a locked write`,
		edits: []edit{replace("index > 0 &&", "false &&")},
	},
	{
		name: "X5-only-running-attempt", guard: inSimulation("TestLocksAreResolvedAfterEachChangeOfTheShards/primary_transfer_false"), expected: `that a shard may have aborted`,
		edits: []edit{replace("case !isRunning:", "case !isRunning && false:")},
	},
	{
		name: "X5-split-ends-attempts", guard: inSimulation("TestLocksAreResolvedAfterEachChangeOfTheShards/primary_split_false"), expected: `that a shard may have aborted`,
		edits: []edit{replace("l.attempts = attemptTable{}", "_ = l")},
	},
	{
		name: "X5-decision-record", guard: inSimulation("TestLocksAreResolvedAfterEachChangeOfTheShards/none_true"), expected: `shows? part of a transaction`,
		edits: []edit{replace("len(request.Ranges) > 0", "false")},
	},
	{
		name: "X5-decision-outlasts-locks", guard: inSimulation("TestLocksAreResolvedAfterEachChangeOfTheShards/primary_transfer_true"), expected: `shows? part of a transaction`,
		edits: []edit{replace("c.resolveLocks(ctx, record, record.Ranges, record.CommitTimestamp) == nil", "true")},
	},
	{
		name: "X5-recover-applied-records", guard: inSimulation("TestUncommittedDecisionResolvesNoLock"), expected: `shows? part of a transaction`,
		edits: []edit{replace("r.records[held.Timestamp] == nil", "false")},
	},
	{
		name: "X5-early-answer", guard: inSimulation("TestParticipantAnswersOnlyACommittedPrepare"), expected: `answered before its lock was committed`,
		edits: []edit{replace("isRunning && response", "(isRunning || true) && response")},
	},
	{
		name: "X5-decision-through-log", guard: inSimulation("TestDeposedLeaderAnswersNoDecision"), expected: `an isolated leader called an attempt aborted`,
		edits: []edit{replace("p.addResult(call, response)", "call.Finish(response)")},
	},
	{
		name: "X5-unknown-decision", guard: test{"internal/replica/transaction", "TestLocksAreResolvedOnlyAfterAKnownDecision"}, expected: `after a decision with CODE_OUTCOME_UNKNOWN`,
		edits: []edit{replace("response.Code == wire.Code_CODE_OUTCOME_UNKNOWN", "false")},
	},
	{
		name: "X6-fence-waits", guard: inSimulation("TestFenceWaitsForALock"), expected: `a fence passed a lock`,
		edits: []edit{replace("claim.isFence = true", "return nil")},
	},
	{
		name: "X6-merge-without-records", guard: inSimulation("TestMergeWaitsForALock"), expected: `shows? part of a transaction`,
		edits: []edit{replace("len(r.leader.locks.held) > 0", "false")},
	},
	{
		name: "X6-split-divides-records", guard: inSimulation("TestLocksAreResolvedAfterEachChangeOfTheShards/participant_split_false"), expected: `shows? part of a transaction`,
		edits: []edit{replace("d.listRecords()", "nil")},
	},
	{
		name: "X6-leader-loads-records", guard: inSimulation("TestLocksAreResolvedAfterEachChangeOfTheShards/participant_failover_false"), expected: `shows? part of a transaction`,
		edits: []edit{replace("r.loadRecords()", "_ = r")},
	},
	{
		name: "X6-snapshot-carries-records", guard: inSimulation("TestSnapshotCarriesALock"), expected: `shows? part of a transaction|has no lock at timestamp`,
		edits: []edit{replace("export.Shard.TransactionRecords", "nil")},
	},
	{
		name: "X6-rebuild-keeps-records", guard: inSimulation("TestRebuiltShardResolvesItsLock"), expected: `shows? part of a transaction`,
		edits: []edit{replace("SelectRecords(records,", "SelectRecords(records[:0],")},
	},
	{
		name: "T14-commit-above-scans", guard: inSimulation("TestCurrentReadOfOneShardShowsNoTransactionWithoutAnEarlierPut/scan"), expected: `omitted an earlier put`,
		edits: []edit{replace("err == nil", "false")},
	},
	{
		name: "T14-multi-get-check", guard: inSimulation("TestCurrentReadOfOneShardShowsNoTransactionWithoutAnEarlierPut/multi-get"), expected: `omitted an earlier put`,
		edits: []edit{replace(" || round.hasLocks", "")},
	},
	{
		name: "T13-drain-locks", guard: inSimulation("TestCurrentReadsAndTransactionsAcrossShardsProgress"), expected: `transactions have starved a multi-get`,
		edits: []edit{replace(" && !call.Request.Attempt.GetHasLocks()", "")},
	},
	{
		name: "T9-snapshot-closes-timestamp", guard: inSimulation("TestSnapshotOmitsAPutThatBeginsAfterItsCreation"), expected: `a snapshot contains a later put`,
		edits: []edit{replace("!at.IsSet", "false")},
	},
	{
		name: "X1-concurrent-repeat", guard: inSimulation("TestRepeatIsNotRefusedWhileTheFirstCallCanCommit"), expected: `a repeat was refused`,
		edits: []edit{replace("l.attempts.hasRequest(call)", "false")},
	},
	{
		name: "X2-reads-before-conditions", guard: inSimulation("TestOutdatedReadIsAConflictBeforeAFailedCondition"), expected: `a condition from an outdated read`,
		edits: []edit{replace("refusal.GetCode() == wire.Code_CODE_CONDITION_FAILED", "false")},
	},
	{
		name: "X2-stalled-claim", guard: inSimulation("TestStuckLockBlocksNoOtherKeyOfAWaitingTransaction"), expected: `other transactions held locks on the keys`,
		edits: []edit{replace(" || other.isStalled", "")},
	},
	{
		name: "A3-growth-at-commit", guard: inSimulation("TestTransactionAcrossShardsCountsOnceInItsGroup"), expected: `a transaction counted twice`,
		edits: []edit{replace("hlc.Timestamp(commit)", "timestamp")},
	},
	{
		name: "X3-unused-timestamp", guard: inSimulation("TestShardAdmitsNoTimestampThatItMayHaveUsed"), expected: `two writes of a shard have one timestamp`,
		edits: []edit{replace("isUsed || timestamp <= used.unknownUntil", "isUsed && false")},
	},
	{
		name: "T7-slowest-clock", guard: inSimulation("TestFutureReadDelaysNoRequestOnASlowerLeader"), expected: `a read at a future time delayed`,
		edits: []edit{replace("ahead > 0", "false")},
	},
}
