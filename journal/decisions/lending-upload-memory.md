# A slow upload lends its memory

## Problem

A request was charged three times its announced size from its admission on. Two tenants that each uploaded one largest value slowly held a whole queue,
and [only the smallest large requests](../bugs/slow-transfers-fill-a-queue.md) of a third got in.

## Design

An upload is still admitted with its whole charge. It reads into a buffer that grows fourfold, from at most 256 KiB. If a step takes over 100 ms, the upload lends everything but that buffer to
other owners. Before its next step, and before it executes, it reclaims all of it, ahead of every other waiter.

That is the banker's algorithm for one resource. An upload advances only when all that it still needs is free, so the last one that advanced can finish once the later holders have, and then the one before it.
Lent bytes still count against their own tenant, whose uploads therefore never wait for each other halfway. A reclaim that waits for most of the request's timeout fails with `overloaded`.

Lending alone changed nothing while a largest request waited at the head of the queue, because that blocked everybody. An owner that holds nothing may now pass it, as long as all that have passed
hold at most half of the queue. The head then waits only for earlier holders, as in the backfilling of batch schedulers. The reserve is no longer a pool of its own, but one condition.

| Option | Verdict |
| --- | --- |
| Charge only arrived bytes from the start | Rejected on paper. Every tenant's request is granted at once, and they then wait in the middle of their frames. On a forwarding stream one such frame delays the other tenants', and can wait for one behind it |
| Count lent bytes as free for their own tenant too | Rejected on paper. Its uploads fill its half with partial buffers, and all but one time out |
| Write uploads to a file, as nginx does | Not built. It needs no rule at all, but a full or stalled disk would then refuse requests that are only forwarded |
| Buffers that double | Not built. A gRPC step costs a round trip, and the largest value takes five instead of three |
| No deficit below zero for an owner that passes | Built first. Owners of 4 MiB requests got 1.5 times the bytes of those with 8 MiB |

## Result and cost

In virtual time, on the queue of a 256MiB node, two tenants upload 4 MiB in 32 s. They hold 0.5, 2 and 8 MiB in turn instead of 16, and a third tenant's largest put waits at none of these stages (`TestSlowUploadsHoldOnlyTheirBuffers`).
`TestPartialUploadsDoNotDeadlock` completes 60 random uploads without any timeout.
On one real node of 256MiB, beside two tenants' uploads of 4 MB at 300 KiB/s, a third tenant's two puts of 4 MiB took 26 and 78 ms. Before, both got 429 after 4.5 s. The uploads took 13 s either way.

A request above 256 KiB is copied a third more. A gRPC put of 4 MiB takes three round trips for its flow control instead of one. Neither was measured.
An upload that stalls after a quarter of its bytes holds its whole length, which is a third to a half of its charge, until it is aborted after 5 s.
