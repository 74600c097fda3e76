# One tenant's rate limit kept a Python or Node.js client on a silent node

Found by an independent model on real processes. With one of three nodes paused and one tenant at its rate limit, another tenant of the same client completed
under 400 puts in 40 s in place of about 2,700, and stalled for 6 s again and again.

The client had one current URL, and each retryable error advanced it. Two refusals returned it to the silent node, which refuses nothing.
A refusal now moves only its own call. The client's URL changes once another node has given that call a final answer, once a connection has failed,
or after the unknown outcome of a write that has no second attempt. After `overloaded`, a call also skips the nodes whose connection has failed in the last minute.

| Rejected by reasoning | Why |
| --- | --- |
| Only skip a URL for a while after a timeout | All tenants would stall whenever that time ends |
| Stay on a node that answers `overloaded` | A node without memory gives that code too, and others could serve |
| Skip failed nodes after every error | A node that has just returned can be the only one that serves |

Cost: until one call has found a better node, each new call first tries the one that refuses. The limited tenant's own calls still meet the silent node once a minute.

Test: `FailoverOfOneCall` of `TestPythonClient` and `TestNodeJSClient`.
