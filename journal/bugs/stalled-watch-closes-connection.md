# A stalled watch ended the other calls on its connection

**Found by** an independent model, on real processes.

**Symptom.** A process stopped reading one gRPC watch. After 61 s its other watch failed with `EOF`. On a busy connection, a stalled watch was never ended.

**Cause.** The node measured and aborted the connection, which HTTP/2 shares between calls.

**Fix.** It counts the bytes of the stream, and ends only the watch. Over HTTP a write deadline resets the stream. A gRPC server has no such call, so the one queued message stays reserved, and the status follows it when the consumer reads again.

**Tests.** `TestStalledGRPCWatchEndsNoOtherCallOfItsConnection`, `TestStalledHTTP2WatchEndsNoOtherCallOfItsConnection`.

**Cost.** HTTP events are written in pieces of 16 KiB.

**Left.** The connection is still closed if its tenant has no memory for that message, and for a stalled response of a unary gRPC call, which nothing else frees.
