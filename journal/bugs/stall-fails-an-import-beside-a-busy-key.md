# One stall failed an import beside a busy key

**Found by** an independent model, on real processes.

**Symptom.** After a stall of 6 s, five of eight imports failed with "other clients wrote key ... during each attempt for 5s", although their timeout was 30 s.

**Cause.** A [busy key](import-fails-beside-a-busy-key.md) takes three attempts, because only the second starts the hold. The 5 s for the repeats included the stall, so the third was never sent.

**Fix.** One attempt counts for at most 1 s of that time.

**Cost.** An import that cannot succeed over a slow link fails later, after six attempts.

**Test.** `TestImportBesideABusyKeyOutlastsAStall`.
