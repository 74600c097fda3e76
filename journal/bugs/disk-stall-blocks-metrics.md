# A stalled disk blocked `/metrics`

**Found by** an independent model that froze a volume during a flush.

**Symptom.** `/metrics` did not answer, so the warning `DriftproofNodeDown` fired instead of the critical `DriftproofLogStalled`.

**Cause.** Pebble's `Metrics` waits for a write of the manifest, without a timeout.

**Fix.** One task reads the engine's metrics. A scrape waits 1 s for it, and then uses the last sample.

**Test.** `TestBlockedEngineMetricsReturnTheLastSample`. On real processes `/metrics` blocked in 5 of 6 stalls before, and in 0 of 7 after. `DriftproofLogStalled` fired in the one long stall.

**Cost.** During such a stall a scrape takes 1 s longer, and Pebble's values are those of the last scrape before it, or 0 if there was none.
