# A move that followed a failed verification was dropped

**Found** by an independent model that tested clusters of two nodes.

**Symptom.** A node of `457dfda` moved back to its former address within a second, and its peer kept dialing the abandoned one.

**Cause.** `verifyMoves` discarded a claim that had failed within `moveRetryInterval`. The node had had an answer, and did not announce itself again.

**Fix.** The claim stays pending until the interval has ended.

**Test.** `TestMoveIsVerifiedAgainIfItWasClaimedRightAfterAFailure`.

**Cost.** One more verification after a repeated false claim.
