# A change that had got `condition_failed` was applied later

Found by an independent model. The Go client's retry of a tenant's retention was refused. Its delayed first attempt then replaced a later, confirmed retention, in 4 of 4 runs.

**Cause.** The router took `condition_failed` as the outcome of all attempts, but the catalog stored only successes.

**Fix.** Under rule N5 of [late requests](../decisions/late-requests.md), a refused attempt makes all others stale. The refusals of an upgrade and of a token are not recorded, so after an unresolved attempt they now give `outcome_unknown`.

**Test.** `TestLateChangeUndoesNoLaterOne`.

**Cost.** A refused change now commits a record.
