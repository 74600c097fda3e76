# nginx reported an applied put as `unavailable`

Found by an independent model. When the nodes were killed during a put's sync, the caller got the last node's 503, and the put was applied. Plain writes by name to a re-created tenant also got `invalid_argument`.

**Cause.** `proxy_next_upstream error timeout` resends a PUT or DELETE that a node has received, and nginx returns only the last response. The configuration added an idempotency key for that, which needs the tenant's ID after a re-creation.

**Fix.** nginx repeats only after a 503. A named location repeats a GET, or a request of which no byte was sent, and answers `outcome_unknown` otherwise. No key is added.
`proxy_next_upstream off` alone would fail a third of the requests while a node is down. A first version looped until nginx answered 500 if one node was down and the others refused.
The configuration also keeps headers with underscores, because nginx dropped a misspelled `If_Match` and made the write unconditional.

**Test.** `TestNginxRepeatsNoWriteThatANodeHasReceived` and `TestHeadersAndPathsWorkThroughProxies`.

**Cost.** A write whose connection breaks now gets `outcome_unknown`, where the repeat often succeeded.
