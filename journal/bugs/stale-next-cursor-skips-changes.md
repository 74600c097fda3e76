# A stale next cursor file skipped changes

**Found by** an independent model, on real processes.

**Symptom.** With `scan --next-cursor-file next | reader && mv next cursor`, the reader failed in one run. In the next the scan failed, and the reader succeeded on its empty input. The first run's changes were never delivered.

**Cause.** A failed scan left the earlier run's file, which the shell then published.

**Fix.** A scan first deletes that file, unless it is the cursor file itself. The manual also asks for `pipefail`, which covers a command that never starts.

**Test.** `TestFailedScanLeavesNoNextCursorFile`.

**Cost.** None.
