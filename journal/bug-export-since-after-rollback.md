# `export --since` was silently wrong after a rollback

A known limit, which an independent model reproduced by rolling back all data directories between two exports.

**Cause.** A timestamp does not identify its history. A cluster whose disks were all rolled back has the state of one that was stopped for that time.

**Fix.** The billing procedure checks that the snapshot of its `--since` still exists, with its ID and timestamp. A rollback to before the snapshot removes it, as does a restore, and a later one keeps the state at that timestamp. **A bare `--since` without that check is still not detected**, so the original script still shows the fault. Refusing timestamps at which the whole cluster was down would need a record of those intervals in the catalog, and was not tried.

**Test.** `TestBillingRunDetectsARollback`.

**Cost.** One more request in each run.
