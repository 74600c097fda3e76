# `verify` accepted catalog timestamps that were far ahead

A lead from a model that reviewed the checker, confirmed with built histories.

**Cause.** The clock bound covered writes, current reads and fresh snapshots. A `created_at`, `deleted_at`, watermark or safe point could be any distance ahead.

**Fix.** Each must be at most the clock bound ahead of the call's return. It may be older than the call, so there is no lower bound.

**Test.** Two rules in `TestWriteRules`.

**Without the fix,** both cases fail.

**Cost.** None.
