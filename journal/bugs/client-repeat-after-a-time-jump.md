# A Python or Node.js write could apply twice after a jump of the cluster's time

Found by an independent model, in its review of the fix for late requests. It needed a lost response, a call that outlasts the retention, and a jump of over 2 s during that call.

**Cause.** After `stale_attempt` and an unknown outcome, the clients continued from the current timestamp less the call's age and 2 s. After a jump that is above the applied attempt, whose result cleanup has removed.

**Fix.** As in the Go client, a first attempt is never replaced once an attempt with it may have been applied. The call ends with `outcome_unknown`.
That alone would fail every idle client whose first node loses a response, because its session timestamp is already below the watermark.
So a session that no response has advanced for 60 s starts with the first attempt 0, which a shard now refuses even while its watermark is 0. Such an attempt is never applied, so the client may replace it.
The 60 s affect only speed and how often the outcome is unknown. `model/late_attempt.pml` checks the rule, and finds the double write without either half of it.

| Option that lost, not built | Why |
| --- | --- |
| Advance the session timestamp by the elapsed time, as Go does | A new client has nothing to advance, and an estimate that is too high needs a second recovery path, for `future_timestamp` |
| Read a key before the write | The read may need another shard than a batch's writes, and its failure is not the write's |

The batch had a second gap: a refusal of the whole request renewed the timestamp although an earlier response had reported a write as unknown. The flag now belongs to the first attempt itself.

**Tests.** `TestRepeatStaysBelowAnAppliedAttemptAfterTheTimeHasJumped`, `TestFirstAttemptOfZeroIsRefusedBeforeAnyCleanup`, and the clients' checks `BatchKeepsItsFirstAttempt` and `FirstWriteAfterALostResponse`.

**Cost.** The first write after 60 idle seconds, instead of after the retention, takes two round trips. With a retention below 60 s, an idle client whose first response is lost can get `outcome_unknown`.
