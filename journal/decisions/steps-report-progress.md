# Each placement step reports its progress or its refusal

**Problem.** An independent model found eight ways in which a repair, a drain or the filling of a node never ended, on a cluster whose status named no cause.
In most of them one part knew that the step could not work, and the controller repeated its choice.

**Rule.** A step reports its progress or its refusal. One without progress frees what it holds and yields to another choice, and the status names it with its cause.

| Step | What reports | After 20 s without progress, or a refusal |
| --- | --- | --- |
| A learner's copy | The leader: no heartbeats, no answer, or the last error of the snapshot | The learner is removed, and all repairs prefer other nodes for ten minutes. If no other node fits and the leader cannot reach this one, another voter leads |
| A learner's promotion | The leader: its lag, as [before](move-operator.md) | The same |
| A transfer for a drain | The leader's response | Each other successor is tried at once, and then the shard's repair or replacement |
| The choice of a target | The planner | It skips nodes without space for the shard, and the status names a lost node that has no target |
| A snapshot in the sender's queue | Nothing | Each receiver has one transfer beyond the sender's four, so a stalled one delays no other |

| Option | Why not |
| --- | --- |
| A deadline for the bytes of a copy | A copy can wait for minutes behind others. A waiting or deferred one reports no problem, and keeps its ten minutes |
| Any delivered chunk counts as progress | A target with space for half of the shard takes that half again and again. From the third attempt on, only the end of a copy counts |
| Remember the pair of leader and target | More exact, but each leader would lose its own 20 s on a target that is at fault itself |
| Two slots for each receiver | It halves the speed of a repair toward one node |
| The leader chooses its successor | It knows no load, and the controller would still not learn of a refusal |

**Cost.** The leader's report needs cluster version 5. Each chunk of a snapshot costs its sender one visit of the shard's worker.
