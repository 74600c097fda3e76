# The rollback fence

**Problem.** A rollback's task could write after its job had [ended](../bugs/canceled-rollback-keeps-writing.md), and the next rollback could not tell those writes from a client's.

**Decision.** A shard stores one timestamp for each tenant, and refuses the writes of rollbacks that started below it. The request states that timestamp, so a delayed fence is harmless. The watermark replaces it.
A rollback fences, then takes its start, then fences at that start, which raises the shards. In any other order, an earlier rollback's write could land between the start and the fence.

| Option | Why it lost |
| --- | --- |
| Wait for the tasks' lease of 5 s | A pause or a proxy delays a request for longer |
| A deadline in each write, renewed by the job | A killed command cannot wait for it, and it trusts clocks |
| One timestamp for the whole shard | Rollbacks of two tenants from directories would end each other |
| The fence's own stamp as its timestamp | A delayed attempt of the fence would end the rollback that sent it |
| Fence in the request that starts the job | A refused or delayed start would end the running job |

Only the options above were reasoned about; none of them was built.
