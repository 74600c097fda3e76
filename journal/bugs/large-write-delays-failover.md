# One large write kept calls on a silent node for 4 to 5 s

Found by an independent model that tested the clients. With a leader paused, a put of 1 byte took over 4 s, and an atomic batch of 5 MiB timed out.

**Cause.** The watchdog extended a connection's silence limit by 1 s for each MiB of its largest request, even if the node accepted no bytes.

**Fix.** The [second stream for large requests](large-request-stream.md) freed the small calls. A large one now extends the limit by at most 1 s,
because the node [reports the upload's progress](slow-client-link.md). A node of `457dfda` does not, so the frame that accepts a stream has a revision, and revision 0 keeps the whole extension.

**Tests.** `TestLargePutDoesNotDelayTheFailoverOfOtherCalls`, `TestLargePutLeavesASilentNodeWithinTwoSeconds` and `TestServerWithoutKeepalivesGetsTheWholeUploadTime`.

**Cost.** A large write still waits up to 1.4 s. Without that second, one TCP retransmission would restart its upload (reasoned).
