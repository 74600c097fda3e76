# Rate limits and monitoring

## Dividing a tenant's limit among nodes

Each node has a token bucket for a tenant, but the limit is for the cluster. Only the third option was built; the first two were
rejected on paper.

| Option | Problem |
| --- | --- |
| Equal shares for the tenant's leaders | A tenant with one hot shard among N gets 1/N of its limit. Follower reads have no share |
| Shares by the shards' request rates, which the controller already has | Those rates count only admitted requests, and include the neighbours on a shared shard |
| Shares by each node's demand: the tenant's requests that arrive, admitted or not | One counter in the bucket, and one number in each report and response |

A node takes `max(limit - others, limit * own / (own + others))`. Below the limit the first term wins, so no request is refused. Above it
the shares sum to the limit. Demand is an exponential average over 1 s, so that a client that pauses does not get a whole limit on each node.

Puts admitted in each second, with a limit of 1,000, six shards led by two of three nodes, and one run of consecutive phases:

| Offered | Admitted |
| --- | --- |
| 5,000, uniform, from idle | 2803, 1502, 1046, 1930, 1172, 1006, 1009, 1012 |
| 5,000, one key | 392, 737, 934, 987, 1005, 1008, 1011, 1010 |
| 900, one key | 900 in all eight |
| 900, uniform | 900, 743, 843, then 900 |

The first second includes the full buckets. The 1930 fits a leadership moving to the third node, which starts with the whole limit; that
was not confirmed. Giving an idle node no share would remove the overshoot, but would refuse a tenant under its limit after every failover.

Timestamp reads are exempt. They name the first tenant of their span, so one limited tenant could have failed a snapshot of the whole cluster.

## The retention

It was a flag, so the value depended on which node led the catalog, and one node with a short value could delete history after a
failover. It is now a catalog record, read in the transaction that advances the safe point. Changes are deduplicated by request ID: a
delayed retry of "1s" after a later "48h" would delete data.

## The dashboard's data

Asking every node costs 600 requests a view. Instead each report carries the node's histogram rates, and the controller sums them once a
second. The history is in its memory and is lost on a failover; storing it would add catalog writes for something that Prometheus keeps better.

Running real faults corrected three guesses:

- A node with a stalled disk keeps reporting, and showed as healthy. An idle node syncs about 11 times a second, so 3 s without a sync is now a warning.
- The first screenshot of a healthy cluster showed an unavailable shard, apparently a split's new half before its first report. No request
  had failed. The page now leaves out a shard for 1.5 s after a planned split or transfer.
- A shard raises its watermark at most once a GC interval, so "lags for 10 s" would have blamed healthy shards at the default of 1 min.
