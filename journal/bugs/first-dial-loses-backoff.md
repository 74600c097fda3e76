# A connection forgot the refusal of its first dial

**Found by** `TestRedialRateAfterHandshakeFailures`, which failed in 2 of 8 runs on two cores.

**Cause.** If the first dial failed before its call was added, the connection saw no demand and ended. Its successor started with the short backoff.

**Fix.** A connection's creation counts as demand. The test then passed 300 times on two cores.
