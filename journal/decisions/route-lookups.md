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

## Measurements

Six nodes and one process with 300 clients shared three cores of a busy host, with data on tmpfs. There were 10,000 shards and 9,000 tenants, and 1,000 uniform operations a second for 15 s, so nearly every request
was its client's first to that tenant. One node was killed after 5 s. The builds of the client alternated against one cluster.

| | Whole directory, three runs | Lookups, three runs |
| --- | --- | --- |
| Bytes to connect, for each client | 0.8 to 1.3 MB, with retries | 9.2 to 9.4 KB |
| Heap after connecting, for each client | 5.9 to 6.0 MB | 145 KB |
| Slowest of 300 connections | 4.4 to 11.2 s | 0.2 to 0.6 s |
| Failed operations of 15,000 | 627; 1,578; 0 | 0; 0; 0 |
| Read p99 | 7.7 s; 8.4 s; 0.08 s | 1.4 s; 1.9 s; 1.2 s |

One client alone had a p99 of 0.8 s through the same crash. The last run with the whole directory showed almost no effect of the crash, for an unknown reason; the killed node may have led few shards.
The version that listed all local replicas lost 1,082 operations in one run.

## At 40,000 shards

Six two-core nodes and one process with 1,000 clients ran 5,000 uniform operations a second over 9,000 tenants, with data on tmpfs. One node was killed, and restarted 9 s later.
In one run on 18 mostly idle cores **none of 150,000 operations failed.** A client connected with 9.2 KB of traffic and 145 KB of heap. The restarted node was ready after 2.9 s.

The slowest request took 4.1 s of its 5 s, and the cluster needed 14 s to start and 15 s to restart. The clients were not the cause: the nodes' [elections timed out behind each other](../bugs/starved-restart.md).

The builds before and after the pacing of timers then alternated on 12 cores of their own, three times each, with 80,000 operations and the node down for 7 s.

| | Without pacing | With pacing |
| --- | --- | --- |
| Failed operations | 5; 10; 2 | **0; 0; 0** |
| Read p99 | 2.4 to 2.7 s | 130 to 215 ms |
| Slowest request | 4.9 to 5.0 s | 0.6 to 0.9 s |
| Start of the cluster; one node's elections in it | 15 to 18 s; 62,000 to 88,000 | 3.7 to 5.0 s; 6,400 to 9,200 |
| Restart of one node under load | 3.9 to 4.5 s | 2.4 to 3.0 s |
| Restart of all nodes | 15 to 18 s | 6.3 to 8.1 s |

On shared cores at a load average of 37 to 80, the build without pacing failed 91% and 11% of the operations, and that with it 2% and none. At an average above 100 the latter failed requests even before the crash.
A client's heap was measured only after it had connected.
