# One node admits a large batch

## Problem

With 256 Go clients that repeat batches of four 4 MiB values, 400 of 1,388 acknowledged writes were in complete batches (`TestLargeBatchesOfManyGoClientsComplete`).

The first guess was the queue: a batch that starts just before its deadline cannot finish. A log of each batch's results showed otherwise. All batches completed for the first 8 s.
Then the shard split by load, and from there on most results were `ok, overloaded, overloaded, overloaded`. The node with one key had room, and the node with three did not.
No order within one node's queue can fix that.

## Design

A batch with several large values first asks for the memory of one write, on the node that gets most of its large bytes. The other writes wait for that grant, not for the write.
After a refusal none is sent. Otherwise they carry `continues_batch`, which gives their connection the next turn among its tenant's, and exempts them from the refusal behind a standing queue.
Any other failure of the first write, such as an unreachable node, releases the others. A batch takes one more round trip. A released node ignores the field.

| Build | Writes in complete batches, one run each |
| --- | --- |
| Before | 400 of 1,388 |
| The newest connection first, once all have waited for half of their timeout | 768 of 1,690 |
| Also one deciding node | 1,060 of 1,062, and 192 of 234 on a host with a load average of 70 |

The model in `TestOverloadedNodesCompleteTheBatchesThatTheyShare` has two nodes. These are its complete and partial batches with one key on the first node:

| Build | Complete | Partial |
| --- | --- | --- |
| Each node decides | 46 | 137 |
| One decides, without `continues_batch` | 23 | 75 |
| With it | 47 | 1 |
| With it, and without the newest connection first | 43 to 50 | 0 to 2 |

The order by age gains nothing any more, and was removed. Sending the first write alone, and the others after its result, was rejected on paper: an unavailable shard would take the whole timeout of the others.
Holding a grant on every node before any write is sent needs an order between nodes, and keeps memory idle on all but the slowest.

## Limit

If two nodes get equal parts and the deciding one is the faster, it starts more batches than the other can finish. With a difference of 30%, the model had 70 complete and 27 partial batches.
