# An outage made a restore complete without its settings

**Found** by an independent model, which paused two of three nodes for 40 s after the tenants had appeared. The command failed, its repeat was refused as "not empty", and none of 400 tenants had its limit.

**Cause.** The first error of a setting skipped the others, and the last step was committed after any error but a cancellation.

**Fix.** Only a refusal that a repeat would meet again lets the restore complete. It then applies the other settings, and names the refused ones. Any other error leaves it repeatable.

**Test.** `TestRestoreOfSettingsIsRepeatableAfterAnOutageAndContinuesAfterARefusal`.

**Cost.** None.
