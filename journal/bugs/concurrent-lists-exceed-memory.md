# Concurrent lists took up to five times `--memory`

Found by an independent model that tested limits, with lists of tenants. Those of snapshots and usage showed it too.

**Causes.**

1. An HTTP or gRPC list reserved no memory for its result.
2. The catalog's leader built any number of snapshot lists at once. By reading, each also scanned all snapshots while the cache was empty.
3. A stream queued up to 128 MiB of lists outside its budget.

**Fix.**

1. Lists reserve 320 bytes for each entry, and wait as large reads do. A tenant list reserves the length of the last one after its first page, so it repeats only that page.
   Unsent gRPC lists count toward their connection's backlog.
2. The leader builds four snapshot lists at once, in round-robin order: at most one for each tenant's tokens, one for `read-all` and one for the other callers.
3. A stream defers a list of tenants, snapshots, shards or tokens, but only while another of its own responses exceeds the budget. No other control request waits.

Each figure is one run of 1,000 callers, with three nodes at `--memory 256MiB`, 9,000 tenants and, for their lists, about 5,000 snapshots.

| Highest peak of a node, in MiB | Before | After |
| --- | --- | --- |
| Tenants, gRPC | 643 | 144 |
| Usage, gRPC | 420 | 137 |
| All snapshots: gRPC, Go | 1,207, 325 | 141, 148 |
| One tenant's snapshots, with its `read-only` token: gRPC, Go | 1,241, 333 | 139, 136 |

**Wrong first versions.** A deferred list got `permission_denied`, because its first authorization had written the token's role into the request.
And as large downloads, 30 gRPC lists on a link of 1,000 KiB/s aborted each other: none completed. With the backlog 60 do, as before the fix.

**Tests.** `TestLargeListsNeedMemoryAndTheStatusDoesNot`, `TestConcurrentTenantListsAboveTheBudgetComplete`, `TestSnapshotListsAreLimitedAndBlockNoOtherCaller`, `TestOneListOfAStreamExceedsTheBudget`,
`TestDeferredListIsAuthorizedAgain`, `TestUnsentGRPCListsLimitOnlyTheirConnection` and `TestUnsentGRPCListHoldsOnlyItsEncodedSize` fail without the fix.

**Cost.** An HTTP or gRPC list of usage, or of over about 200 entries, shares the queue of large transfers and can get `overloaded`.
It can be aborted as a slow download, in gRPC only above a sixteenth of the share. The status reserves nothing, so that it never waits.
