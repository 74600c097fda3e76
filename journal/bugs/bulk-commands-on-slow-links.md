# Bulk commands failed although they made progress

**Found by** an independent model that tested the bulk commands on secured clusters. The downlink case was found by searching for the same mistake.

| Command, with default flags | Before | After |
| --- | --- | --- |
| `import` and `restore --tenant` of 24 MiB, uplink of 500 KiB/s | `outcome_unknown` | Complete |
| The same with 96 MiB, where the uplink falls to that rate after 60 MiB | Fail | Complete |
| `backup` and `export-all` of 16 tenants of 1 MiB, downlink of 300 KiB/s | Fail | Complete |
| `tenant usage` of 500,000 keys with a rate limit of 1 | `overloaded` after 30 s | Completes in 52 s |

**Cause.** Up to 32 MiB of writes or 16 pages were in flight, and the timeout of each included its wait behind the others. `tenant usage` had one timeout for all pages of a tenant.

**Fix.** A write or a page read has an idle timeout: the router and the connection keep it while the job completes other transfers. A write keeps its request ID meanwhile.
A window also limits the bytes in flight to a latency of a quarter of the timeout, so that renewals of snapshots and reservations pass. `tenant usage` applies the timeout to each page.

**Tried.** With the extension in the router alone, expired attempts were sent again behind their originals. After the fall in bandwidth, the import confirmed nothing for about 20 s.
A repeat by the command would have a new request ID, so a delayed attempt could overwrite a later write of its key.

**Tests.** Those in `internal/bulk/slow_link_test.go`, and `TestWriteContinuesWithItsRequestIDWhileTheCallerProgresses`.

**Cost.** A command reports an unavailable shard only once its other transfers have stopped too. The window starts at 64 KiB or one page, and at most doubles in each round trip.

**Unchanged.** A write that takes longer than `--timeout` can fail. `GET /v1/usage` of that tenant is `overloaded` at the default `timeout`, and succeeds with `timeout=2m`.
That breaks no promise: the manual says that the deadline must cover the largest tenant, and that a scan's pages count toward the rate limit.

## Two gaps

An independent model that tested the fix found both.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| `backup` and `export-all` failed at 150 KiB/s if 40 small tenants preceded 16 of 1 MiB. They now take 111 and 112 s | Small pages opened the window. The full pages then shared the link over nine connections, and none completed within the timeout | An overdue call expires only after the response to a later ping, which follows all that the node has queued | `TestArrivingPageOutlastsTheTimeout`, `TestTransfersFailIfTheNodeAnswersOnlyPings` |
| A first record that took 75 s failed despite `--timeout 170s`. Its import and export now take 76 and 77 s | An attempt lasts at most a minute without earlier progress | The start of a transfer with no other in flight counts as progress | `TestFirstWriteOutlastsTheAttemptTimeout` |

**Cost.** If a node answers only pings, the failure is reported a round trip and about 100 ms later.

## Renewals

Small pages still open the window. A stream's responses arrive in order, so a renewal timed out behind the first full pages.
The requests of a job that are neither pages nor writes now use a connection of their own, which costs one more to each node that they reach.
In a backup from one node at 45 KiB/s, the first snapshot was still not renewed after 330 s. With the fix, the last 210 s of the output, which were kept, had no warning.
`TestRenewalPassesFullPagesThatFollowEmptyOnes` fails without it.
Growing the window by the bytes received was rejected by reasoning: incremental backups and small tenants would be read one page at a time.
