# Some disk errors ended in a panic

**Found** by an independent model that tested storage. The manifest's case was [known](../decisions/engine-disk-errors.md).

**Symptom.** A flipped bit in a log segment that a leader read for a follower, or a failed write of Pebble's manifest, ended the node with a stack trace and status 2.

**Cause.** Raft panics on a failed read of entries. Pebble cannot continue after a failed write of its manifest or sync of its directory, and holds a lock that an orderly stop needs.

**Fix.** The log and the engine first pass these errors to `Abort`. A real node logs the cause and exits with status 1 there. The next start recovers as after a crash.

**Tests.** `TestFailedReadCallsAbort` and `TestAbortPrecedesPebblesPanic`.

**Cost.** None.
