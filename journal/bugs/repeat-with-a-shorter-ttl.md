# An idempotency key was accepted with a shorter TTL

Found by an independent model, by reading, as a contradiction in the manual. A put with a TTL of 1 s that reused the key of one with 1 h succeeded, and its key lasted an hour.

**Cause.** A repeat was compared with the stored version, which has the expiry but not the start of its TTL.

**Fix.** The retry record of a put has its TTL, in the field that earlier releases read only for failures and batches.

**Test.** `TestRepeatedPutKeepsItsFirstExpiry`.

**Cost.** 8 bytes for each put with a TTL and an idempotency key. A put that the previous release has evaluated keeps the old comparison.
