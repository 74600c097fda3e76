# An import reported keys that it had skipped

Found by an independent model, as a regression of the fix for a failed import's late requests. Beside a range deletion or a rollback, an import exited with 0, and up to 11,132 of 100,000 keys lacked its value.

**Cause.** The shard skipped each key with a version above the request's first attempt, as if the import had come first. That order is impossible if the other write depended on the old value.

**Fix.** The response lists the skipped steps, and a running import sends them again with a new first attempt. A delayed request still changes nothing, because nobody repeats it.
An unconditional repeat would always finish, but could again arrive late.

**Test.** `TestRunningImportReplacesAConcurrentWrite`.

**Cost.** An import fails with `unavailable` at a key that other clients write within every round trip for 5 s.
That is open, and a regression from `4d6a9338`: an independent model saw 4 of 5 imports fail at 400 to 700 puts a second on one key and round trips of 10 and 30 ms. At up to 2 ms, 1,000 puts a second did not suffice. `TestImportCompletesBesideAKeyThatIsWrittenInEveryRoundTrip` is marked.
Not tried: the shard applies a repeat unconditionally below a deadline timestamp, and a failing import waits for that deadline before it exits.
