# A paused node applied a Python put twice

Found by an independent model. With a retention of 5 s and a pause of 25 s, 10 of 24 keys returned to the value of an earlier put, although every call had succeeded.

**Cause.** The resumed node set `first_attempt` to the present, so the write passed the watermark, and cleanup had removed its idempotency key.

**Fix.** HTTP and gRPC take the first attempt from the caller, and both clients send it: see [late requests](../decisions/late-requests.md).

**Test.** `TestPythonAttemptBeyondTheRetentionIsNotApplied`, the same for Node.js, and `TestWriteIsRefusedOnceCleanupHasPassedItsFirstAttempt`.

**Cost.** A session that has been idle beyond the retention sends its next write twice. The new clients need upgraded nodes.
