# Through HAProxy, one gRPC write applied twice

Found by an independent model. With six kills of a node among 36,566 calls, 5 additions applied twice and returned success.

**Cause.** If a server's connection closes before the response, HAProxy 2.6 resets the client's HTTP/2 stream with `REFUSED_STREAM`. That means "not processed", so gRPC sends the call again, whatever its retry policy.

**Fix.** The gRPC listener works in TCP mode, so the failure reaches the client as a broken connection. The HTTP listener accepts only HTTP/1.1.
Sending the response headers before the write would stop the repeat behind any proxy, but only if they arrive, and costs a frame for each put. It was not built.

**Test.** `TestGRPCWriteIsNotRepeatedAfterItsNodeFails`.

**Cost.** HAProxy balances gRPC connections instead of calls. A connection then [stayed on a failed node](haproxy-keeps-grpc-on-a-failed-node.md).
