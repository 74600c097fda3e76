# One tenant's forwarded batches made another's puts time out

**Found by** an independent model that tested the longer wait of batches, which caused it.

**Symptom.** Beside 32 clients with large batches, up to half of another tenant's forwarded puts of 200 KB ended as `outcome_unknown`.

**Cause.** A batch's frame waited up to 10 s for memory, and blocked the stream that all tenants share between two nodes.

**Fix.** A forwarded frame waits 2.5 s again.

**Test.** `TestForwardedBatchAsksForNoLongerWaitThanTheDefault`.
