# One tenant's reads at a future time delayed another tenant

Found by an independent model: with one node 300 ms ahead, a client whose clock was 2 s ahead cut another tenant's commits from 1,075 to 29.

**Cause.** A leader accepted a client's timestamp up to the bound ahead of its own clock. A fast leader's high-water mark was then beyond what a slower one accepts, and every session or transaction that passed from one to the other waited for the difference.

**Fix.** The bound counts from the slowest verified clock among the leader and its peers. Every timestamp from a clock within the bound still passes at once.
Waiting for the fastest clock instead would delay right timestamps from a node that is no peer.

**Test.** `TestFutureReadDelaysNoRequestOnASlowerLeader`.

**Cost.** Timestamps that are ahead after a failover wait on the slow node's peers as long as they already did on that node. A slow node that shares no shard with the fast one is not considered.
