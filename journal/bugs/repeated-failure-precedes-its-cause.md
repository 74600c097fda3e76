# The repeat of a failed transaction had a timestamp below its cause

Found by an independent model: with clocks at ±300 ms, the repeat's `condition_failed` was 595 ms below the put that had failed it, in 8 of 8 rounds. The session's next write could then precede that put.

**Cause.** The primary key's leader stamped the retry record by its own clock, although another shard had judged the condition.

**Fix.** The abort is stamped above the refusal.

**Test.** `TestRepeatedFailureIsAboveTheWriteThatCausedIt`.

**Cost.** The abort can wait for a higher ceiling, as a commit does.
