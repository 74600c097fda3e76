# An import reported keys that it had skipped

Found by an independent model, as a regression of the fix for a failed import's late requests. Beside a range deletion or a rollback, an import exited with 0, and up to 11,132 of 100,000 keys lacked its value.

**Cause.** The shard skipped each key with a version above the request's first attempt, as if the import had come first. That order is impossible if the other write depended on the old value.

**Fix.** The response lists the skipped steps, and a running import sends them again with a new first attempt. A delayed request still changes nothing, because nobody repeats it.
An unconditional repeat would always finish, but could again arrive late.

**Test.** `TestRunningImportReplacesAConcurrentWrite`.

**Cost.** That made imports slower, and fail [beside a busy key](import-fails-beside-a-busy-key.md).
