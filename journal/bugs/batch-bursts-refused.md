# A burst of large Go batches was mostly refused

**Found by** an independent model that tested the fix for [contended batches](contended-batches.md).

**Symptom.** 64 clients each sent one batch of 50 values of 300 KB, with a timeout of 60 s. Between 17 and 37 completed, and the others got `overloaded` within 5 s. Before that fix, all completed.

**Cause.** A batch preceded later ones for 16 MiB, here all 50 frames, but a frame still waited only 2.5 s.

**Fix.** A batch precedes others for four frames. Its frames carry their timeout before the value, and wait for half of it, at least 2.5 s and at most 10 s.
All 64 then completed, in one run each at `--memory` 256MiB and 4GiB, and no single put beside them was refused.
In one run of `TestLargeBatchesOfManyGoClientsComplete`, 70 batches of four completed, with 312 acknowledged writes.

**Tests.** `TestBurstOfBatchesCompletesWithinItsTimeout` and `TestBatchQueuesAgainAfterMaxAdmissionFrames` fail with the earlier limits.

**Cost.** An overloaded node can apply a part of a batch of over four large writes, as the released versions do.
A waiting frame delays the large requests behind it on its stream for up to 10 s instead of 2.5 s. Between nodes, those can belong to other tenants. Small requests have another stream.

**Limits.** A single put, or a batch with the default timeout, still waits only 2.5 s, behind up to four writes of each batch.
Marked: `TestSinglePutCompletesBehindABurstOfBatches`, `TestBurstOfBatchesCompletesWithinTheDefaultTimeout`. Both hold if a batch precedes others for only one frame, so they are a cost of the fix for contended batches.
