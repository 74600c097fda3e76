# Through HAProxy, a gRPC channel stayed on a failed node

Found by an independent model. With one node paused, every call of a channel failed for the whole 90 s of the test.

**Cause.** Since [the gRPC listener works in TCP mode](haproxy-repeats-a-grpc-write.md), a failed check affected only new connections.

**Fix.** HAProxy closes the gRPC connections of a node that it marks as down. The last failure then comes after 11 s.
That alone would break calls during `--shutdown-delay`, so a probe that fails with "the node is stopping" only drains the node.

**Tests.** `TestGRPCChannelLeavesAPausedNodeThroughHAProxy`, and `TestRollingRestartFailsNoRequest` for the stop.

**Cost.** The configuration depends on that text of `/readyz`.
