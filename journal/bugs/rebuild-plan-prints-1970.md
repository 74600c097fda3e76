# The rebuild plan printed "writes after 1970-01-01"

Reported by an independent model that tested the operator's tools.

**Cause.** A survivor that has applied no write has the stamp 0, which the table formatted as a time.

**Fix.** The table says `all keys`, as for a shard without a survivor. The JSON output keeps `complete_until` 0.

**Test.** `TestRebuildPlanStatesNoTimeForASurvivorWithoutWrites`.

**Without the fix,** the test fails with "writes after 1970-01-01T00:00:00Z".

**Cost.** None.
