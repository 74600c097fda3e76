# At the minimum of open files, one node's disk stall ended another

**Found by** an independent model that tested the documented limits.

**Symptom.** With `ulimit -n 256`, a healthy node exited with `too many open files` while a follower's disk stalled.

**Cause.** The reserve of 128 descriptors equalled what the log alone takes while it keeps 64 segments for a slow follower. Pebble also opens 64 tables whatever its limit is.

**Fix.** The reserve is 224 and the engine has at least 112. These do not fit beside any connections in 256, so a node now requires 512. From 1,024 on, the shares are unchanged.

**Test.** `TestDiskStallStopsNoOtherNodeAtTheMinimumOfOpenFiles` with `-heavy`, at the new minimum, beside 512 idle connections to each node.
`TestIdleConnectionsBeyondTheDescriptorLimitStopNoService` has 512 files instead of 384, which gives nearly the same connection limits, and as many connections.

**Cost.** A node with a limit between 256 and 511 no longer starts.
The original script starts its nodes with 256, so it no longer applies.
