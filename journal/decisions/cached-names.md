# Cached tenant names

## Problem

A node caches each name's tenant ID without expiry, and relies on the deleted tenant's fence to learn that the entry is stale. Three results did not pass the fence.

| Request through a stale entry | Result |
| --- | --- |
| A write that repeats an idempotency key, alone or in a batch | The deleted tenant's success or failed condition: duplicates were judged before the fence |
| A scan with `since` | The deleted tenant's `below_watermark`. Reads with `at` had a second request that looked for the fence; current ones did not |
| Any request while the deleted tenant's shard is unavailable | `unavailable` for the whole outage, although the successor's shard is healthy |

Snapshots, watermarks and splits resolve the name in the catalog each time. The Go client, the CLI and tenants' tokens address an ID, and were not affected.

The simulator missed all three. It repeated idempotency keys only by ID, never sent `since`, and left refused reads by name out of the history.
The checker also merged the calls that share an idempotency key, which hid the late one.

## Options

The rejected ones were reasoned about and not built.

| Option | Result |
| --- | --- |
| Expire entries, or push invalidations | Shortens the window and does not close it |
| Ask the catalog after every refusal or duplicate | Failed conditions and retries would depend on the catalog |
| Judge the fence before duplicates for all writes | A retry of an applied write would be refused, or applied again to the successor |
| Report the fence first to a request by a cached name (chosen) | No extra request, and the second request after `below_watermark` is gone |

Only a write by name with an idempotency key sets `checks_fence_first`, because any other duplicate belongs to the same call or tenant ID. If that call already has an
unanswered attempt, the fence becomes `outcome_unknown`: the attempt may have been applied. If the catalog still gives the name to the fenced tenant, the write is sent
again without the flag, and gets its first result.

An unavailable shard reports no fence, and the request's timeout is spent by then. So any refusal that did not pass a fence check refreshes the name in the background,
at most twice a second in each process. The first request still fails.

## Result

With `useStaleName` and `scanChanges` in the workload and the checks in `checker/names.go`, 60 of the first 200 seeds fail on the old code, and none of 1,500 on the new.
The checker's first version took `since` as the oldest timestamp of a refused scan even if `at` was lower, and reported correct refusals.
