# Finding a new leader from the client

## Problem

The write outage that users see is the election plus the time that the client needs to notice. A paused or silently
partitioned node closes no socket, so its calls would wait until their deadlines. Meanwhile calls accumulate, and their
retries load the replicas that are trying to elect a leader.

## Detecting a silent node

gRPC's keepalive cannot probe more often than every 10 s. A timeout for each attempt would abandon requests that a
healthy node holds on purpose, such as one that waits for a ceiling. So each stream pings after 100 ms of silence with
outstanding calls, and fails them after 400 ms. New calls fail as "not sent" until the node answers.

Four things would otherwise look like silence:

- A pause of the client. The watchdog counts its own ticks, and a ticker drops the ones that it cannot deliver.
- A large response on a slow link. Any byte from the socket counts, not only a whole message.
- A large request ahead of the ping. The limit grows by 1 s for each MiB of the largest outstanding request.
- A round trip above 300 ms. With a fixed limit, every call on such a link failed before its response arrived. Pings are now timed, and
  the limit grows by twice the part of the last round trip above 100 ms. A resumed node also answers late once, so a slow sample is
  followed by another ping at once, and the limit falls back with its response.

One put right after the leader was paused took 480 ms, and after it was killed 493 ms (one run each, three nodes on a busy machine).

## Retrying

Each round tries the hinted leader, then every replica, with no wait. The options differ in what follows a failed round.
`TestFailoverIsPolledByOneRequest` blocks 200 writes for 1 s on a simulated clock; three runs each:

| After a failed round | Attempts | Last write done, after the election |
| --- | --- | --- |
| Every request backs off by itself, 2 to 48 ms | 21,045 to 21,258 | 42, 47, 47 ms |
| One request for each shard does; the others wait for it, 75 to 150 ms at most | 5,904 to 5,946 | 7, 16, 23 ms |

The second wins on both. The bound on the wait keeps one request's own trouble from stalling the rest.

## The time of the first attempt

Deduplication needs a timestamp at or below the first attempt and above the watermark. The client's wall clock may be
wrong by any amount, so the router takes the newest timestamp that it has seen, adds 99% of the monotonic time since,
and subtracts 1 s. An estimate that is too old costs one round trip. The first version overlooked one that is too new:
after the cluster's clocks step back, a client that only writes would have been refused until the 1% caught up. A
`future_timestamp` refusal now discards the estimate.

## The directory cache

A sorted slice behind an atomic pointer would be copied for each split or redirect to a new shard, so the cache is a copy-on-write
B-tree; the slice was not measured. With 40,000 shards in one tenant, on a busy machine, a random lookup takes about 3 µs and no lock or
allocation, and an update 20 µs.
