# A rebuild declared its nodes lost, and then reported a plain refusal

**Found by** an independent model that tested rebuilds.

**Symptom.** A survivor crashed during the command, which ended with `condition_failed`, exactly as if nothing had changed. The named nodes could no longer return with their data.

**Cause.** The attempt that had declared them failed with `unavailable`, so the client took the refusal of its repeat for the outcome.

**Fix.** After the declaration, a failure is `outcome_unknown`. One that needs the operator's action stays `condition_failed`. Both messages say that the nodes are declared lost.

**Test.** `TestRebuildThatFailsAfterItsDeclarationHasAnUnknownOutcome` fails without the fix.
On real processes the command now ends with `outcome_unknown`. The tester's script still reports a bug, because that message quotes the repeat's `condition_failed`.
