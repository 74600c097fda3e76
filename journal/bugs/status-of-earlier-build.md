# The status of an earlier catalog leader missed a stopped node

**Found** by an independent model that tested the rolling upgrade.

**Symptom.** While a node of `457dfda` led the catalog, the status showed no under-replicated shard for 3 s after a node had stopped or been emptied.

**Cause.** That controller answers from reports, and counts a node as live for 3 s after its last one.

**Fix.** This build's controller marks its answers. If an unmarked one shows nothing missing, the caller asks again once all reports from before its call have expired.
That covers this build's CLI and Go client, and the HTTP and gRPC status of its nodes.

**Tests.** `TestStatusOfAnEarlierBuildCountsAStoppedNode` and `TestStatusOutlastsTheReportsOfAnEarlierBuild`.

**Recurrence.** The first test once got a count of 0 within a second of the stop. By reading, only an unavailable shard, as in the election after that stop, could end the wait with that count.
It no longer does: `TestElectionDoesNotEndTheWaitForTheReportsOfAnEarlierBuild`.

**Cost.** Such a status takes 3.25 s, and up to 7.75 s above 250 nodes.

**Limit.** With a shorter timeout the counts are the old ones, and the status is `degraded` with a warning. Failing instead would end all monitoring with short timeouts during an upgrade.
The dashboard does not wait. The reports of `457dfda` show no lagging voter.
