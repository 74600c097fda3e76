# A start on a full disk neither served nor exited

**Found** by an independent model that tested storage.

**Symptom.** A node restarted while its disk was full logged the engine's failure, and then hung. It ignored SIGTERM, so its supervisor never restarted it.

**Cause.** Pebble starts a due rewrite of a blob file within `Open`, and waits for it. A failed write [suspends that work permanently](../decisions/engine-disk-errors.md), and only `Close` and `Flush` watched for that.

**Fix.** `Open` watches too, and returns the failure.

**Test.** `TestFailedRewriteDuringOpenIsReturned`.

**Cost.** None.
