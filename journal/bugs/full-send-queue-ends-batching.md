# A full send queue ended the batching, and every call timed out

Found while measuring overloads. One Go client offered 150,000 puts of 1 KB a second to a one-core node, and none succeeded. `4d6a9338` has it too.

**Cause.** A connection's queue was full as soon as it had 32 batches, so the last one took a single request. While calls waited, every further batch was that small.
Each sent batch also unblocked all waiting calls. The node received too few requests to shed any, so the client never held back.

**Fix.** The last batch fills by half before the queue is full. A sent batch unblocks the oldest call, and that one the next while there is room.

| Successes a second, two runs on a busy machine | `4d6a9338`'s client | Before | After |
| --- | --- | --- | --- |
| 150,000 offered, with a goroutine each | 0; 14 | 0; 0 | 57,800; 50,800 |
| 50,000 callers that retry at once | 17,400; 13,700 | 18,000; 18,700 | 20,700; 28,900 |

With that, the first load still had a median latency of 4 s, and a quarter to a third of its calls timed out.

**The strict order was a regression,** as an independent model found. With twice the puts that a link carries, each call got its space just before its deadline, and 2 of 720 possible puts succeeded, against 655 before.
The newest call now goes first while the oldest has used half of its timeout, and 720 succeed. The table was not measured again.

**Tests.** `TestSentBatchMakesRoomForManyOfTheOldestCalls` and `TestNewestCallGetsTheSpaceOnceTheOldestHasUsedHalfOfItsTimeout`.

**Cost.** The queue may hold one more batch.
The newest-first order has a cost with a fixed number of callers. In one run each, 350, 410 and 480 callers on a full link had 0, 33 and 38% failures, against 8, 6 and 27% in the strict order. The link stayed full.
