# A client looks up the routes that it uses

**Problem.** A client fetched the whole directory when it connected, periodically, and up to twice a second while any request found no leader.
At 40,000 shards that was 8.2 MB and 24 MB of heap for each client, and after one crash 300 clients lost 22% of their requests to these downloads.

**Design.** A client connects with one page of 8 KiB and the list of nodes, which is the whole directory of a small cluster. It then asks for three things.

| Need | Lookup | Shared by the requests of |
| --- | --- | --- |
| A key has no route | One page, from the key to the end of its tenant | One tenant |
| A round of a shard's replicas finds no leader | From the key to the end of that route | One shard |
| A scan, multi-get or usage needs the boundaries of a span | The routes that the cache lacks | One span |

These answers list only the nodes that their routes name. Lookups stay with one node while it answers, so they open no connections; a repeated lookup moves to the next node, whose copy may be newer.
The periodic refresh also carries the IDs of removed nodes. A released node ignores the page size and the list's limit, but respects the span, so it needs no cluster version.

| Option | Why not |
| --- | --- |
| Deltas from a sequence number | Each node's copy has its own order, so a client would start again whenever it changes its node. Memory would still grow with the cluster |
| Dropping the nodes that an answer omits | A node with an old list would remove new nodes, and nodes use the same router as their address book |
| Evicting unused routes | A route costs less than the tenant's handle that caused it |

**Cost.** The first request to a tenant takes one more round trip. A leader that changed while the client was idle costs a redirect, which the periodic download sometimes saved.
The first version listed all local replicas four times a second for these answers, as for the whole directory, which took a fifth of the CPU time of a node with 5,000 replicas. A lookup now visits only its own.
