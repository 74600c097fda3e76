# A timed-out `decommission` advised `undrain` for a retired node

**Found** by an independent model that tested decommissions.

**Cause.** Every timeout had the same advice, also while only the other nodes had yet to learn of the retirement.

**Fix.** During a wait that ends by itself, the error says that the cluster completes the decommission.

**Test.** `TestUndrainIsNotAdvisedForARetiredNode`.

**Without the fix,** the test fails.
