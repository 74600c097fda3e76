# A repeat with another condition reported success

Found by a model that reviewed the project's records.

**Symptom.** After a put with an idempotency key, the same put with `If-None-Match: *` or any `If-Match` succeeded, although that condition had never held.

**Cause.** A duplicate of an applied write was compared by operation and value only. That was [deliberate](../decisions/ambiguous-input.md), for a caller that rereads the version before its retry, but it made the answer false.

**Fix.** The leader evaluates the repeat's conditions against the state just before the first write, which is readable while the record counts. If one did not hold, the repeat is `invalid_argument`,
and the message has the first write's timestamp. Atomic batches, with their checks, are treated alike. The history checker now requires the condition of each success.

A hash of the condition in each record was rejected: it needs a new format, and existing records have none.

**Test.** `TestRepeatSucceedsOnlyIfItsConditionHeld` in `internal/sim`.

**Cost.** One read for each condition of a duplicate. A caller must repeat a write with its original condition.
