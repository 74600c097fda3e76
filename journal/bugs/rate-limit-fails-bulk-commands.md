# One tenant above its rate limit failed every backup

Found by an independent model that tested export and backup. A page lost against the tenant's own requests for 30 s. An import failed although it was writing at its full limit.

**Cause.** `Job.Call` retried once a second, and timed out for each request alone.

**Fix.** It gives up only after the whole job has transferred nothing for the timeout, and reads retry every 20 ms. Each node also [reserves one page a second](batch-deficit-starves-backup.md).

**Test.** `TestCallRepeatsARefusalWhileTheJobProgresses` and `TestFetchOutlastsATenantFarAboveItsLimit`.

**Cost.** Up to 50 refused requests a second for each scan.
