# Procedures of the manual failed as printed

Found by an independent model that followed the manual. The recovery of a deleted tenant created an empty one after a failed export, which then blocked the restore. One missed backup outlasted `--keep-base 90m`. `verify` read a history that was still open. The stated duration of `parcel` ignored the GC interval. The example of `export-all` held no snapshot.

**Cause.** The procedures had been run only without failures and delays.

**Fix.** The recovery's steps depend on each other, and the other four have a longer `--keep-base`, a `wait`, the interval and a snapshot.

**Test.** `TestRecoveryOfADeletedTenantStopsAtAFailure` runs the runbook's text. The other four have no test.

**Cost.** None.
