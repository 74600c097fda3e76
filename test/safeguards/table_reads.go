package main

// readSafeguards guard current multi-gets (T13) and cached checksums.
var readSafeguards = []safeguard{
	{
		name: "T13-check", guard: inSimulation("TestMultiGetShowsUnrelatedWritesInTheirRealOrder"), expected: `current-reads violated.*a current multi-get showed`,
		edits: []edit{replace("round.responseCount > 1 || ", "")},
	},
	{
		name: "T13-watermark", guard: inSimulation("TestKeyCheckReportsATombstoneThatCleanupHasRemoved"), expected: `a swept tombstone counts as unchanged`,
		edits: []edit{replace("checked.Since < watermark", "checked.Since < 0*watermark")},
	},
	{
		name: "T13-hold", guard: inSimulation("TestMultiGetsOfHotKeysAndTheirWritersProgress"), expected: `writers have starved a reader`,
		edits: []edit{replace("return now < call.heldUntil", "return false")},
	},
	{
		name: "T13-hold-limit", guard: inSimulation("TestRenewedHoldsDelayAWriteOnlyOnce"), expected: `readers have starved a writer`,
		edits: []edit{replace("if call.heldUntil == 0 {", "if now < call.Deadline-time.Second {")},
	},
	{
		name: "checksum-cache-watermark", guard: test{"internal/storage/mvcc", "TestCachedChecksumBelowTheWatermarkIsNotUsed"}, expected: `the sweep has changed a checksum`,
		edits: []edit{replace("segment.at >= s.Watermark", "true")},
	},
}
