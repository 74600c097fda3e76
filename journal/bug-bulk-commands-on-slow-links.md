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

**Unchanged.** One record or page that takes longer than `--timeout` fails. `GET /v1/usage` of that tenant is `overloaded` at the default `timeout`, and succeeds with `timeout=2m`.
That breaks no promise: the manual says that the deadline must cover the largest tenant, and that a scan's pages count toward the rate limit.
