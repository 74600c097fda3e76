# Clients with an outdated CA kept new callers out

**Found by** an independent model that tested the fix for [revoked tokens](revoked-fleet-blocks-handshakes.md). It was never released.

**Symptom.** 500 idle Go clients missed a new CA, and three nodes of one core restarted. No new Go client connected, and no readiness probe succeeded within 1 s.

**Cause.** Such a client aborts its handshake before it sends credentials, so its address was never recorded as refused and kept its own turn.

**Fix.** An address shares the turn of the refused ones after two consecutive handshakes that were admitted and then failed. One failure may be a valid caller's timeout, and has no effect.
A timeout in the queue and an eviction do not count, peers are exempt, and one successful connection, also a probe's, clears the count. The Go client also backs off to 10 s after a certificate error.

**Tests.** `TestOnlyConsecutiveFailedHandshakesMakeAHostShareItsTurns` and a case of `TestRedialRateAfterHandshakeFailures` fail without the fix.
On real nodes, all 56 new connections succeeded, with clients that back off and with ones that do not. Each case ran once.

**Cost.** After a CA file or certificate is corrected, a client needs up to 15 s to dial again. So does a node that forwards requests.

**After a restart.** A restarted node must see each address fail twice, at 64 handshakes a second for each core, which takes 16 s for 500. A new caller's attempt waited behind all of them, and timed out after 5 s.
The failing test was once deleted, which an independent model found. Every second turn now goes to the newest address that has had neither a turn nor a failure.
`TestFleetWithAnOutdatedCADelaysNoNewHostAfterARestart` fails without that. The round of the other addresses can take twice as long.

**Left.** A caller that arrives among the fleet's first attempts still waits behind some of them.
