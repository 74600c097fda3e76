# Lowering a long retention took effect late

Found by an independent model that tested the operator's commands.

**Symptom.** After `set-retention 30s` on a cluster with 720 h, the safe point passed a write that was 50 s old only 31 s later.

**Cause.** The safe point advances only to a stored sample, and there was one in each 1/256 of the retention. After the change, none was near the new cutoff.

**Fix.** Every advance stores a sample. Older ones are thinned to one in a bucket of at most 1/16 of their age and 1/256 of the retention.
The format is unchanged, and any subset of samples is safe. Interpolating between samples was rejected: downtime and clock steps between them are unknown.

**Tests.** `TestLowerRetentionAppliesAtOnce` and `TestLoweredRetentionFindsARecentSampleAmongFew`.

**Cost.** With a retention of over 256 GC intervals, the record has 16 more samples for each doubling. Until the next samples age, the safe point can trail a lowered retention by 1/15 of it.
