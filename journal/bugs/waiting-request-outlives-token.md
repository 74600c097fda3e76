# A revoked token read and wrote through requests that waited

Found by an independent model that tested what nodes trust in their callers' requests.

**Symptom.** A token sent a get and a put with a timestamp 75 s ahead and a timeout of 49 days. After its confirmed revocation, the get returned a newer value and the put overwrote the owner's write.
Puts 30 days ahead held the memory for large requests, so another tenant got `overloaded`.

**Cause.** Only the sender limited an attempt to one minute, and a node checked the token only on arrival. By the code, an HTTP or gRPC request was also retried for up to an hour after
the revocation, and a revoked `admin` token's request in progress could still create a token.

**Fix.** `Request.GetTimeout`, which every receiver uses, returns at most a minute, and a shard waits at most 5 s for a future timestamp (T7). A read is authorized again when it returns, on the Go client's stream and in the node's own router.
That router also authorizes each attempt. A change of the token log is conditional on the log's length, so no revoked token can append to it.

A write that has reached its shard keeps its response, because a refusal would claim that it was not applied. Canceling the requests of a revoked token was rejected: it stops no such write, and makes its outcome unknown.

**Tests.** `TestNodeBoundsTheTimeout`, `TestHTTPRequestIsAuthorizedAgainAfterItsBody`, `TestRevocationRefusesReadsInProgress` and `TestRevokedAdminCreatesNoToken`.

**Cost.** A token's batch of reads and writes is submitted in two parts. An HTTP or gRPC request in progress at the revocation can fail with `unauthenticated`; the Go client repeats it with the token file's new token.
