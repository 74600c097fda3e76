# One tenant could hold all memory for large requests

**Found by** the developers, as a known gap in [memory-limit.md](../decisions/memory-limit.md).

**Symptom.** While one tenant's large puts waited for an unavailable shard, every other tenant's large writes and batches got `overloaded`.

**Cause.** All tenants waited in one first-in, first-out queue, and a write holds its memory until its timeout.

**Fix.** A large request first waits for its tenant's share, which is the capacity less 24 MiB, or half of a smaller one. The tenant comes from the HTTP path,
or from the first bytes of a gRPC message or a Go client's frame, so it is known before the body is read.

**Tests.** `TestOneTenantCannotHoldAllMemoryForLargeRequests` for streams, and `TestLargeRequestsOfOneTenantLeaveMemoryToOthers` for HTTP and gRPC.

**Cost.** A lone tenant has 18% less memory for large writes at the default `--memory`, and half as much up to 720MiB.

**Left.** One request of over a third of the capacity still takes all of it. A frame that waits for its tenant's share delays the large frames behind it on its stream by up to 2.5 s.
A hand-made message that repeats its tenant field counts toward the first value.
