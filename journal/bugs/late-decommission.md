# A late decommission retired a node after `undrain`

Found by an independent model. A decommission ended with `outcome_unknown`, `undrain` succeeded, and the delayed request then retired the node, in 2 of 2 runs.

**Cause.** Only a request of which some attempt had been applied had a record.

**Fix.** Rule N5 of [late requests](../decisions/late-requests.md): `undrain` is recorded although it changes nothing.

**Test.** `TestLateChangeUndoesNoLaterOne`.

**Cost.** One more read for each change of a mode.
