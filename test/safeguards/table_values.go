package main

const lostValueError = `value file is corrupt`

var cleanerPowerLossTest = test{"internal/storage/mvcc", "TestCleanerSurvivesPowerLossAtEveryFileOperation"}

// valueSafeguards keep each value to which the engine has a pointer (G7).
var valueSafeguards = []safeguard{
	{
		name: "cleaner-flush", guard: cleanerPowerLossTest, expected: lostValueError,
		edits: []edit{replace("e.Flush()", "e.getFailure()")},
	},
	{
		name: "cleaner-sync", guard: cleanerPowerLossTest, expected: lostValueError,
		edits: []edit{
			replace("output.Sync(), ", ""),
			replace("vfs.NewSyncingFile(output, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})", "output"),
		},
	},
	{
		name: "cleaner-copies-live-values", guard: test{"internal/testing/sim", "TestPowerLossAtEachStepOfTheCleaner"}, expected: lostValueError,
		edits: []edit{replace("err == nil && current == next.from", "err == nil && current != next.from")},
	},
	{
		name: "cleaner-resumes-scan", guard: test{"internal/storage/mvcc", "TestCleanerScansEachKeyOnceAcrossViews"}, expected: `missed or repeated a pointer`,
		edits: []edit{replace("remaining.start = bytes.Clone(key)", "remaining.start = appendPrefixEnd(nil, prefix)")},
	},
	{
		name: "cleaner-rechecks-pointers", guard: test{"internal/storage/mvcc", "TestCleanerDoesNotRestoreARemovedVersion"}, expected: `removed values have returned`,
		edits: []edit{replace("if err := iterator.Error(); err != nil", "if err := batch.Set(next.key, next.to.AppendTo(nil), nil); err != nil")},
	},
	{
		name: "cleaner-excludes-removals", guard: test{"internal/storage/mvcc", "TestRemovalsAndPointerReplacementsExcludeEachOther"}, expected: `did not wait`,
		edits: []edit{replace("e.removalMutex.Lock()", ""), replace("defer e.removalMutex.Unlock()", "")},
	},
	{
		name: "cleaner-waits-for-readers", guard: test{"internal/storage/mvcc", "TestOpenReaderKeepsRetiredFiles"}, expected: lostValueError,
		edits: []edit{replace("min(oldestPin, epoch)", "max(oldestPin, epoch)")},
	},
	{
		name: "cleaner-waits-for-exports", guard: test{"internal/storage/mvcc", "TestExportKeepsTheValueFilesOfItsView"}, expected: lostValueError,
		edits: []edit{replace(" && f.narrowedPinCount == 0", "")},
	},
	{
		name: "cleaner-skips-held-files", guard: test{"internal/storage/mvcc", "TestUncommittedPointersHoldTheirFiles"}, expected: lostValueError,
		edits: []edit{replace("f.holdCount.Load() == 0 && ", "")},
	},
	{
		name: "value-in-open-segment", guard: test{"internal/storage/mvcc", "TestUncommittedPointersHoldTheirFiles/dropped_segment"}, expected: lostValueError,
		edits: []edit{replace("s.isClosed = true", "")},
	},
	{
		name: "value-in-synced-frame", guard: test{"internal/storage/mvcc", "TestValueThatTheLogHasNotSyncedIsCopied"}, expected: lostValueError,
		edits: []edit{replace(" || stored.getEnd() > position(g.log.syncedPosition.Load())", "")},
	},
	{
		name: "value-in-linked-segment", guard: test{"internal/storage/mvcc", "TestLogDoesNotOverwriteALinkedSegment/running"}, expected: lostValueError,
		edits: []edit{replace("return s.link != nil ||", "return")},
	},
	{
		name: "value-in-recovered-segment", guard: test{"internal/storage/mvcc", "TestLogDoesNotOverwriteALinkedSegment/restarted"}, expected: lostValueError,
		edits: []edit{replace("s.store.hasEarlierLinks", "false")},
	},
}
