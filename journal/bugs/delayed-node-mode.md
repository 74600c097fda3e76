# A delayed `drain` undid a later `undrain`

Found by an independent model that followed leads from the code.

**Symptom.** The network delayed the first attempt of `drain` or `decommission` until after its retry and an `undrain`. The node then had the earlier mode again.

**Cause.** The controller ignored the request ID of `SetNodeMode`. Setting a mode is idempotent only while no other is set in between.

**Fix.** The catalog records the request ID with the mode, as it does for settings, and applies it once.

**Test.** `TestDelayedAttemptDoesNotUndoALaterNodeMode` in `internal/catalog`.

**Cost.** One expiring record in the catalog for each command.
