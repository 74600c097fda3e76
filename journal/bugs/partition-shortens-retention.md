# A clock error during a partition started cleanup early

Found by an independent model. Four of six nodes, with the catalog, were an hour ahead for 100 s, while two served their shard with the right time. After the partition, versions and idempotency keys of 3 s ago were gone, at a retention of 30 s.

**Cause.** A retention sample assumed that every leader has reached the controller's time.

**Fix.** Each report has the node's verified time. A sample is at most the higher of two bounds: the time that a majority of every shard has reported, and the previous sample plus 90% of the running time since, which is the lowest rate of any node's time.

**Rejected.** Holding a shard's watermark after its own time jumps is lost with a change of leader, unless it is logged. Waiting for all nodes would let one dead node slow cleanup. With only the first bound, one unavailable shard would stop it everywhere.

**Test.** `TestWrongTimeDuringAPartitionShortensNoRetention`.

**Cost.** The safe point is later by up to one report interval. While a majority of some shard is silent, or runs an earlier release, it falls behind by a tenth of that time.
