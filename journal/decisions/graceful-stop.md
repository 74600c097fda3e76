# A stop that fails no request

**Problem.** An independent model counted 100 to 220 failed requests in a rolling restart. A stopping node closed its store first, and then its servers.
In between it answered 503 on open connections, it reset gRPC calls without `GOAWAY`, and `/readyz` succeeded until the store was closed. A starting node
listened, and answered 503 until its store was open. A decommissioned node stopped in the same way.

**Design.** The order is reversed: fail the probes and hand over, wait for the balancers, refuse new connections, complete the requests, and stop the store last.
`internal/node/shutdown.go` lists the steps. HTTP and gRPC requests need only the node's router, so a node with an ID forwards them while its store is closed.

| Question | Options | Choice |
| --- | --- | --- |
| How long to wait for balancers | No wait by default, which fails requests until the operator finds the flag. A fixed wait, which also delays a node that has no balancer. Until traffic ends, which is too early under light traffic and never under direct clients. A multiple of the observed probe interval, which several balancers shorten | 7 s, if a probe has succeeded within a minute. HAProxy's defaults need up to 6 s, and `docker stop` allows 10 |
| How to stop accepting | `close` resets the connections in the accept queue, and those that `TCP_DEFER_ACCEPT` holds, possibly after they have sent a write. A socket filter that drops SYNs costs each caller a retransmission of 1 s | Binding the listener to an interface index that does not exist. New SYNs get a reset at once, and begun connections are accepted |
| When to send `Connection: close` | From the signal on, each request of a direct client would pay a handshake for 7 s. `SetKeepAlivesEnabled(false)` also closes idle connections at once, which races with their next request | After the ports refuse connections, for 500 ms before idle connections are closed |
| A `preStop` hook on Kubernetes | It would add a second delay | None. The kubelet's probe turns the node's own delay on |

Only the chosen options were built.

**Measured** with `test/proxies` on three cores of a busy machine: three secured nodes, and two workers on each route that repeat nothing that was sent.
HAProxy 2.6 had no retries, and nginx 1.22 did not retry a 503. One run each. The old run has fewer puts because its restarts are shorter.

| Route | Failed puts in a rolling restart, `b6f5f55` | Now | In a decommission, `b6f5f55` | Now |
| --- | --- | --- | --- | --- |
| HTTP, direct | 7 of 192 | 0 of 2,893 | 1 of 1,542 | 0 of 1,002 |
| HTTP, a connection for each put | 5 of 140 | 0 of 2,249 | 2 of 1,171 | 0 of 711 |
| gRPC, direct | 4 of 220 | 0 of 2,810 | 1 of 1,510 | 0 of 957 |
| HTTP through HAProxy | 11 of 167 | 0 of 2,700 | 53 of 1,426 | 0 of 936 |
| gRPC through HAProxy | 13 of 164 | 0 of 2,725 | 55 of 1,415 | 0 of 889 |
| HTTP through nginx | 3 of 167 | 0 of 2,648 | 1 of 1,388 | 0 of 891 |
| gRPC through nginx | 3 of 151 | 0 of 2,548 | 1 of 1,347 | 0 of 844 |

**Cost.** A stop takes 0.5 s longer, or 7.5 s behind a balancer.

**Limit.** A request on an HTTP/1.1 connection that has been idle for 500 ms can cross its close, as at any idle timeout. Outside Linux, the accept queue can be reset.
