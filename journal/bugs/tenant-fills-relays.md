# One tenant could fill a node's relays and directory requests

**Found by** reading: it remained after [the limit on control requests](tenant-control-tasks.md).

**Cause.** All callers shared the node's limits of 4,096 relays and 16,384 directory requests.

**Fix.** The limiter of control requests counts these two kinds as well. A tenant holds no more than remains free, and all tokens but `admin` leave some to the nodes.

**Test.** `TestOneTenantLeavesRelaysAndDirectoryRequestsToOthers`.

**Cost.** A tenant has at most 1,792 relays and 1,024 directory requests in progress on a node, and each takes a mutex twice.
