# A paused observer process kept its node from exiting

**Found** by an independent model that tested restarts.

**Symptom.** With its `observe-exit` child stopped, a node still ran 30 s after SIGTERM. A blocked name lookup in the child would do the same, also after a disk error.

**Cause.** The node waited for the child without a timeout.

**Fix.** It waits 200 ms. The child then outlives it, as after a crash.

**Test.** `TestCloseDoesNotWaitForABlockedObserver`.

**Cost.** None.
