# Lock timeouts on one busy key got unrelated puts refused

Found by an independent model: 14 to 20% of the puts to other keys failed with `overloaded`. None does now.

**Cause.** The router took a lock timeout for an overloaded node, and repeated the refusal locally for the tenant's other puts.

**Fix.** The response marks a lock timeout, and the router's backpressure ignores it. A shard's limit of 16 MiB of locks still counts, since that is an overload.

**Test.** `TestLockTimeoutGetsNoOtherPutRefused`.

**Cost.** None.
