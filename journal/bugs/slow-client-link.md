# The Go client failed on a slow link

Found by an independent model that tested the clients.

**Symptom.** Below about 1 MiB/s of uplink, a put of 4 MiB restarted until its deadline. With a round trip above 1 s, `Connect` never succeeded.

**Cause.** The watchdog counts only received bytes as a sign of life. A ping waits behind an upload, for which the watchdog assumed 1 MiB/s.
The first bytes of a stream arrive after two round trips, and it allowed 2 s for both.

**Fix.** A node sends a keepalive every 25 ms in which bytes of an incomplete frame arrive. A completed dial counts as a sign of life.

**Tests.** `TestLargePutCompletesOverASlowUplink` and `TestStreamOpensWithARoundTripBelowTwoSeconds`.

**Cost.** A node reads the clock once for each read of a client's socket. One attempt still ends after a minute, so 4 MiB needs 70 KiB/s.
