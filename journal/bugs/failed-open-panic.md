# A failed start of the engine could panic

Found by a model that saw `TestFailedRewriteDuringOpenIsReturned` panic on a loaded machine.

**Symptom.** About one run in 100 ended with `element has outstanding references`. Other runs could not remove their directory.

**Cause.** Pebble starts a blob file rewrite within its `Open`. Once that had failed, the engine refused `Open`'s next file, and Pebble's error path closed the file cache while the rewrite used it.
`Open` also kept running after the engine had returned the failure, so it raced with the test's cleanup.

**Fix.** After a failure, `Open` is suspended at its next file, like a compaction, and the engine returns the first error. The test uses a file system in memory.

**Test.** With only the test's change, four processes each panicked within 205 runs. With the fix, 636 runs passed.

**Cost.** After such a failure, the directory stays locked until the process exits. An error of `Open`'s own file operations [was fixed later](start-on-a-full-volume.md).
