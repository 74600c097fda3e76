# A client that read no gRPC errors took unbounded memory

**Found by** a model that followed a lead of [an earlier fix](unsent-grpc-responses.md).

**Symptom.** One connection sent a million calls without a request, and read nothing. The server's heap reached 1,407 MiB within 16 s. Any failing call does that, so it needs no token.

**Cause.** A handler's error holds no reservation, and gRPC queues it with its stream. The server had no limit on streams.

**Fix.** The calls that start while a write to their socket is in progress share 32 MiB over all connections. The excess is refused in the tap handle, after which gRPC stops reading from that connection.
A reader that lets each write end just in time passes that limit, so `MaxConcurrentStreams` also bounds one connection, at more calls than admission accepts from it.

**Rejected.** The limit on streams alone grows with the number of connections. Keeping the reservation until the error is sent needs a signal that gRPC does not give.

**Tests.** `TestClientThatReadsNoErrorsCannotStartMoreCalls` fails without the fix. `TestCallsBehindBlockedWritesShareOneLimit` covers many connections. With the fix, the heap peaks at 26 MiB.

**Cost.** Two atomic stores for each write to a socket. A client that starts thousands of calls during one blocked write gets `overloaded`.

**Left.** Many connections that each read slowly, and pace their calls, are bounded only by the limit on streams for each. gRPC also queues 10,000 refusals for each connection before it stops reading.
