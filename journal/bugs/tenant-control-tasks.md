# One tenant took all control tasks

Found by an independent model that tested the limits of a secured node. 68,000 waiting requests got administrators and node reports refused.

**Cause.** All callers shared one limit.

**Fix.** A tenant has 4,096 such requests on the streams of a node, and all tokens but `admin` 32,768. Relays and directory requests got theirs [later](tenant-fills-relays.md).

**Test.** `TestControlRequestsOfATenantAreLimitedOverAllStreams`.

**Cost.** The excess is `overloaded`.
