# A counter did not expire while callers added to it

Found by an independent model: with a TTL of 1 s and 16 callers, the key lasted 10 s to over 20 s. It now expires 0.1 s late.

**Cause.** The tombstone required the scheduled version. An addition keeps the expiry, and one was always pending.

**Fix.** The condition is that the newest version, pending or applied, is due. `model/expiry.pml` has that condition and an addition. A batch keeps one entry for each key, so a counter's versions use no more of the node's rate.

**Test.** `TestBusyCounterExpires`.

**Cost.** None.
