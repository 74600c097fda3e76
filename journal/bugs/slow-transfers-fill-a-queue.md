# Slow transfers kept others from the memory for large data

Found by an independent model that [reviewed the changed tests](../reviews/changed-tests-of-cluster-version-4.md). Both were regressions of [the admission queue](../decisions/admission-queue.md).

## Two tenants' uploads

**Symptom.** With `--memory 256MiB`, two tenants each put 4 MB at 200 KB/s. A third tenant's puts of 200 KB got 429 after 4.5 s.

**Cause.** An owner that holds nothing may take all that is free, and one request is charged up to half of a queue. Two owners therefore filled it.

**Fix.** Each queue for large data has a reserve of an eighth of its capacity, taken from the queue for small data. An owner can have only its sole reservation there, and must leave as much free as it takes.
The largest requests never fit it, however many tenants send them. Waiters for the main capacity lose nothing by it, so they cannot starve.

| Option | Verdict |
| --- | --- |
| Cap a charge at three eighths | Not built. A third large upload then waits for its turn, and nobody passes it |
| Borrow from the queue for small data without a bound | Not built. Slow uploads could then get small calls refused |
| End a stalled transfer after 3 s instead of 5 | Not built. It does nothing for slow uploads, and was not tested on links with gaps |

**Result.** On one real node, in one run, the three puts took 3 to 4 ms each, and both slow puts completed after 19.6 s.

**Still open.** A request above about a thousandth of `--memory` does not fit the reserve, and waits as before (`TestStalledUploadsBlockNoRequestAboveTheReserve`). Slow requests that do fit can use it up, by halves.

**Tests.** `TestSlowBatchesBlockNoOtherTenant` and `TestStalledUploadsBlockNoOtherTenant` now use an account's queue, and three concurrent requests. `TestWaitingUploadsDelayNoRequestThatFitsTheReserve` is new.
`FillQueue` and `TestAccountCoversBothProtocols` also fill the reserve.

## Unread gRPC lists

**Symptom.** One connection with unread lists got the list of another connection refused.

**Cause.** Large results were not counted by connection, and an owner's first waiter kept all its others waiting.

**Fix.** They are counted by connection, and a waiter that the rule excludes while its connection holds bytes delays no other connection.
With the full weight that small data has, the eighth unread list on the smallest node already waited, and `TestUnsentGRPCListHoldsOnlyItsEncodedSize` failed. A connection's large bytes therefore count half.

**Cost.** One gRPC connection's results get two fifths of the queue instead of half. The effect on throughput was not measured. The room that remains is a tenth of the queue, less if single results are nearly that large, so the largest results of another connection can still wait.

**Tests.** `TestUnsentGRPCListsLimitOnlyTheirConnection` and `TestConnectionThatWaitsForItsOwnBytesDelaysNoOther`.

## Since then

A slow upload [lends the memory that it does not need yet](../decisions/lending-upload-memory.md), which closed the open case above.
It did not help once a quarter of a batch had arrived, so there is now [a reserve for uploads](../decisions/upload-reserve-and-watch-limit.md).
