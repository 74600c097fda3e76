# A resumed node applied requests that their callers had abandoned

An independent model had traced [late requests](../decisions/late-requests.md) to this, and the first attempt ended it only for callers that send one. For the others, a pause of the node was enough, without any proxy.

**Cause.** The request and the end of its connection are both in the socket's buffer. The handler sent the write before another goroutine had read that end.

**Fix.** After a gap of 1 s in a timer of the process, HTTP and gRPC requests wait until 250 ms have passed, and so meet their cancellation first. A caller that still waits is served.

Callers gave up after 1.5 s of a pause of 2 s, on three nodes that shared two cores. The table counts the requests that were applied afterwards, in 12 pauses.

| | Before | After |
| --- | --- | --- |
| HTTP puts, of 306 | 253 | 0 |
| Creations of a tenant, of 306 | 9 | 0 |
| gRPC puts, of 306 | 0 | 0 |

This depends on timing, unlike the first attempt. It does not help if the node needs longer to read its sockets, if a caller gives up without closing its connection or stream, or if a proxy or the network delays the request.
So both known issues about requests without a first attempt remain.

| Option that lost, not built | Why |
| --- | --- |
| Ask the kernel whether the peer has closed | It is exact for HTTP/1, but costs a system call for each write, and sees no reset of an HTTP/2 stream |
| Refuse requests after a pause | A node without CPU time would refuse callers that still wait |

**Tests.** `TestWriteThatWasAbandonedDuringAPauseIsNotSent` and `TestResumedNodeDelaysTheRequestsInItsSockets`.

**Cost.** One reading of the clock for each request, and up to 250 ms after a pause.
