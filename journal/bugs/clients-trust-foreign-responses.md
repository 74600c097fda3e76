# The Python and Node.js clients took a proxy's response for a node's

An independent model found these with proxies in front of real nodes.

| Response | The client's result |
| --- | --- |
| One that ends within its header, or a cut body without a length | A bare parse error after an applied write, or `invalid_argument` |
| A gateway's 504 with JSON of its own | That foreign code, which means "not applied", for an applied write |
| A proxy's 429, 408 or 404 | `invalid_argument`, which ended a call or a watch without trying another URL |

Each client now has one module that reads a response within its attempt. A success must be a JSON object, or a value with an ETag and a length. Anything else is a broken connection.
With 408, 429 and 5xx, a code counts only if a node gives it with that status. Python also requires the end of each header line, because `http.client` accepts the end of the stream in its place, even within an ETag.

Costs: a wrong URL that answers 404 fails only after the timeout. A get fails through a proxy that removes the length and does not use chunks, since a cut value would look complete.
A gateway's own 503 with the code `unavailable` still cannot be told from a node's.

Test: `ForeignResponses` in the clients' suite.
