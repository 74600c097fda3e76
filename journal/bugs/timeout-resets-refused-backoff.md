# A timeout reset the backoff of refused clients

**Found by** an independent model that tested the fix for [revoked tokens](revoked-fleet-blocks-handshakes.md). It was never released.

**Symptom.** 500 clients with a revoked token dialed each node every 2 s instead of every 10 s. A valid caller that joined their queue after one `permission_denied` often timed out.

**Cause.** A dial that timed out in that queue was no refusal, so the delay fell to 100 ms, which kept the queue full.

**Fix.** After a refusal, the longer limit applies until the node answers or a TCP dial fails. A failed dial costs no handshake, and a restarted node should be found quickly.

**Test.** `TestRedialRateAfterHandshakeFailures` fails without the fix. In one run on real nodes, the interval was 10.0 s, and all 20 valid callers succeeded after their refusal.

**Cost.** If a node refuses a client and is then paused, that client needs up to 15 s to notice its return.
