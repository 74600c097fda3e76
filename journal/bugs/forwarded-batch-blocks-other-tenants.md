# One tenant's forwarded batches made another's puts time out

**Found by** an independent model that tested the longer wait of batches, which caused it.

**Symptom.** Beside 32 clients with large batches, up to half of another tenant's forwarded puts of 200 KB ended as `outcome_unknown`.

**Cause.** A batch's frame waited up to 10 s for memory, and blocked the stream that all tenants share between two nodes.

**Partial fix.** A forwarded frame waits 2.5 s again.

**Test.** `TestForwardedBatchAsksForNoLongerWaitThanTheDefault`.

**Still open.** Another independent model showed that the limit is for each frame, so two frames use up a timeout of 5 s. `TestForwardedLargePutDoesNotWaitForTheShareOfAnotherTenant` is expected to fail.
Two fixes were considered, and neither was built. A connection for each tenant has no bound within the limit on peer connections. A refusal at once, with a wait on the forwarder, would starve forwarded writes behind Go clients' queued ones.

**Cost.** The limit refuses forwarded batches that would complete. One run each, with 32 Go clients, and two gRPC callers on each node:

| Limit | The other tenant's forwarded puts with `outcome_unknown` | The loading tenant's forwarded batches with `overloaded` |
| --- | --- | --- |
| 10 s | 3 | 0 of 16 |
| 2.5 s | 0 | 11 of 21 |

With eight callers, puts time out under both limits. The limit stays, because a definite refusal of the tenant that causes the load is better than an unknown outcome for another.
