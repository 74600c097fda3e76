# Across shards, an outdated read gave `condition_failed` instead of `conflict`

Found by an independent model. A payment whose amount came from an outdated read failed at its floor, which callers treat as final. Within one shard it got `conflict`.

**Cause.** The coordinator stopped at the first refusal, so the reads in lower shards were never validated.

**Fix.** After a failed condition it prepares the read keys and ranges of every shard that it has not locked, and any refusal of those replaces the failure. All reads are then known to be unchanged after the condition was judged.
Continuing with the full prepares would not do: with two failed conditions in parallel, neither shard keeps a lock, and the reported one can be the later. A separate read-only transaction would wait for the attempt's own locks.

**Test.** `TestOutdatedReadIsAConflictBeforeAFailedCondition`.

**Cost.** A failed condition with reads takes one more entry in each of their shards.
