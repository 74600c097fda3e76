# One tenant's 401s slowed the others behind a proxy

**Found by** an independent model, which measured another tenant's p99 at 792 ms instead of 9.

**Cause.** A 401 closed its connection, so that an unauthenticated caller could not keep the 250 ms of protection that a handshake gets. A proxy shares its
connections among tenants, so each refusal cost a TLS handshake. Those led to no authenticated request, and so queued at the anonymous rate, with the valid tenants' behind them.
The dashboard's sign-in page closed its connection too, and so did every error of a request with a large or chunked body, a 412 included.

**Fix.** A refusal ends the protection instead of the connection. An error with an unread body is still answered at once, and the connection closes only if the
rest of the body does not arrive within 5 s. `net/http` would take that rest for the next request, so the handler closes the socket itself.

**Measured** through nginx, with 200 workers on a revoked token, on three cores of a busy machine, one run each:

| Build | The other tenant's puts in 15 s | Its p99 | Before the revocation |
| --- | --- | --- | --- |
| `b6f5f55` | 113 | 2,077 ms | 25 ms |
| With the fix | 2,165 | 14 ms | 31 ms |

**What else a proxy changes.**

| Change | Result |
| --- | --- |
| Compression makes the ETag `W/"T"`, or `"T-gzip"` | Every compare-and-set got a 400. Both forms are accepted now. HTTP asks for a strong comparison, but the tag is a version, whatever the coding |
| `Host` becomes the upstream's name | A browser's own `Origin` was reported as another origin. The error now shows both headers, and names the proxy |
| An added `Authorization`, `If-Modified-Since` or `Content-Encoding` | The error already named the header |
| A removed header, or a normalized path | A node cannot see that. The configurations in `deploy/` avoid it |

**Tests.** `TestRefusedRequestKeepsItsConnection` and `TestHeadersAndPathsWorkThroughProxies` fail on `b6f5f55`.
