# After a failed attempt, the creation of a just deleted name never succeeded

Found by an independent model. In Python and Node.js, `create_tenant` failed with `outcome_unknown` after its whole timeout if its first node was paused.

**Cause.** After an unknown outcome, the clients kept the first attempt 2 s before the call. The catalog refuses that for good if the name's last request is later.

**Fix.** The catalog finds a result by the idempotency key alone, for 10 minutes. In its first 5 minutes, a creation therefore continues from the current timestamp.

**Test.** `CreationAfterAFailedAttempt` in `TestPythonClient` and the Node.js suite.

**Cost.** None.
