# Security

The problem: encrypt and authorize every request without putting the catalog on the data path, and without slowing a
stream that carries hundreds of thousands of requests a second.

## What it costs

`bench/run.sh kv --only-driftproof --rounds 1 --concurrency 256 --cores-per-node 1 --load-processes 1 --duration 6s
--warmup 1s --keys 20000`, with and without `--secure`, alternately. The 32-core machine was shared, with a load average
of 28 to 50, so throughput varied threefold between identical runs. The table has server CPU per operation, in µs.

| Pair | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Plaintext | 45.8 | 40.7 | 39.1 | 44.4 | 44.4 | 64.7 | 64.3 | 56.0 | 45.1 |
| TLS and a token | 52.3 | 40.6 | 40.8 | 44.7 | 40.6 | 56.8 | 57.3 | 69.8 | 48.5 |

The differences run from -8 to +14 µs, so the noise hides the cost. In the two least disturbed pairs (2 and 3) all four runs made
48,700 to 49,800 operations a second, and the cost was 0% and 4%. A node's profile gives a steadier figure, though from
only about 200 samples each:

| Load | Share of the node's CPU in `crypto/tls`, without its system calls |
| --- | --- |
| 256 clients, 1 KiB values | 4.5% |
| 256 clients, 4 KiB values | 4.7% |
| 4 clients, 1 KiB values | 4.1% |

So TLS costs 4 to 5% of a node's CPU. Three nodes of four cores on a quiet machine have not been measured.

| Step (`go test ./internal/auth -bench .`) | Time |
| --- | --- |
| Authorizing one request of a tenant's stream, and filtering its response | 7 ns (10.0 against 2.7 without) |
| Authenticating a known token: once for a stream, or for an HTTP or unary request | 230 to 260 ns, no allocation |

## How a node learns the tokens

These options were compared by calculation, for 600 nodes and 18,000 tokens of about 100 bytes.

| Option | Objection |
| --- | --- |
| Signed tokens | Revocation still needs a list on every node, and the signing key is one more secret |
| Look up each token, and cache it | Every unknown token costs a catalog read. A valid one fails in an outage on each node that has not seen it. Revocation needs a poll for each cached token |
| Reload all tokens when a version changes | One new token moves 1.8 MB to each node, which is 1 GB from one shard |
| **An append-only log, polled from the last entry** | Revoked tokens stay in the log and in memory |

The log costs one empty scan for each node and second. An append is a put on condition that the next key is absent, so it
needs neither the controller nor a transaction, and the simulated code does not know about tokens.

A request with an unknown token waits for the next scan, which all such requests share and which starts at most every 100 ms.
A new token therefore works at once, and 2,000 wrong ones in a second cause at most 12 scans (a test asserts it).

A node that cannot read the log keeps its copy indefinitely. Expiring the copy would bound the delay of a revocation, but would
turn the loss of one shard into the loss of all. [token-revocation.md](token-revocation.md) adds a path through peers.

## The first token

Whoever has a node's key can already read and write everything, so that key authorizes `init` and `token create`. A token that
`init` prints would be lost with a lost response, would belong to whoever calls first, and would need a separate recovery path.
The client generates the secret and sends only its hash, which also makes the request idempotent.

## The Go client's stream

The client speaks the internal request format, so the node checks each request and trusts none of its fields.

- `resolved` lets a read pass a deleted tenant's fence. Verifying it would cost a catalog read, so the node clears it for a tenant's
  token. Such a token loses access at the fence, slightly before `deleted_at`.
- A shard's bounds can be another tenant's keys, so routes are clipped to the token's tenant. The first version dropped all other
  routes. A request for another tenant then had no route, and timed out as `unavailable`. Placeholder routes now take it to a node, which denies it.
- A revocation refuses each later request and leaves the stream open. Closing it would make the outcome of the writes in progress unknown.
- gRPC decodes a unary request before any interceptor runs, so the node protocol is refused in a tap handler, on the headers alone.
