# A rollback deleted keys that clients wrote while it ran

**Found** by an independent model. It deleted every put of the phases `planning` and `verifying`, and with the controller's clock 300 ms ahead also 35 of 37 puts after `started_at` was shown.

**Cause.** The start, which defines "meanwhile", was taken after the verification. It was a timestamp of the catalog, and a shard with a slower clock still stamped below it.

**Fix.** A rollback takes its start before it reads the backup, and raises every shard of the tenant to it. The request that starts it returns only after that.

**Test.** `TestRollbackKeepsAWriteThatFollowsItsStartOnASlowClock`.

**Cost.** The start takes about 0.1 s, and is `outcome_unknown` while a shard of the tenant is unavailable. The tenant's cleanup also waits during the verification.
