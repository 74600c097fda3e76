# A client that runs for months

The problem: the Go client read its CA and its token once, and fetched the directory only after a failed request. On 11d02b0 a running client got
`certificate signed by unknown authority` after the documented CA rotation, and `token 2 has been revoked` although its file held a new token.
An idle one contacted none of three added nodes in a minute.

| Subject | Chosen | Rejected |
| --- | --- | --- |
| Nodes | A fetch every 2 s, 250 ms for each node, or 1 s for each 4 KiB of directory, whichever is longest | A fetch when a connection closes fails if the old nodes stop together. A period from the bytes alone is too short for a tenant's token: its directory is small, but the node decodes the whole one to filter it |
| CA | Read for each handshake | Reconnecting at a change would end working connections if the file is ahead of the nodes |
| Token | A new connection pool for each token. The router retries the calls in progress | Reconnecting single streams: a caller cannot tell which token its refusal was for |

The first version had two faults, which its tests showed.

- After a change from a tenant's token to `read-all`, other tenants stayed unreachable. The cached routes were clipped to the old tenant, and an unclipped route of the
  same generation does not replace one. A change of token now clears the routes.
- Under the race detector, a refusal coincided with a rewrite of the file, which was empty at that moment. A refused call now rereads an invalid file for up to 2 s.
