# One stalled disk failed every backup

Found by an independent model that tested export and backup. With one disk stalled and its memtables full, `backup` and `export-all` failed after 30 s, and so could a restore.

**Cause.** The node queued requests for its blocked workers, and answered the clients' pings. One attempt therefore took the whole timeout.

**Fix.** The node refuses requests for a worker that has been blocked for 3 s with `unavailable`. It also closes the client streams that were open before the stall,
so their requests are repeated on other replicas with the same request IDs. A read that hangs in a file while no worker is blocked still takes its timeout; that was not reproduced.

**Test.** `TestStalledWorkerRefusesNewCalls` and `TestOnlyANewStallEndsAClientStream`.

**Cost.** A goroutine with one tick a second for each client stream.
