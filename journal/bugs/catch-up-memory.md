# The catch-up after a disk stall exceeded `--memory`

**Found by** an independent model that tested faults under load.

**Symptom.** With 256 busy shards and `--memory 512MiB`, the recovering node reached 779 to 1,126 MiB when a stall of 25 s ended, and healthy nodes up to 826 MiB.

**Cause.** Raft bounds the entries in flight for each shard, at 8 MiB. All shards resumed at once, and the follower queued their frames.

**Fix.** A leader resumes a follower only in answer to a response. The store therefore drops such a response unless the shard gets a grant from a budget for that peer, which is
a thirty-second of `--memory`. A grant is for the backlog's size, up to 8 MiB. It ends when the follower has acknowledged the backlog, or after 2 s without an acknowledgement.
Backlogs of up to 16 KiB are exempt, so elections do not wait. Raft tolerates lost messages, and the leader's heartbeat repeats the exchange every 200 ms.

**Tests.** `TestBacklogsToOnePeerShareABudget`, and `TestCatchUpAfterADiskStallStaysWithinMemory` with `-heavy`. The highest peak of one run was 331 MiB.

**Failed attempt.** Limiting only rejections left peaks of 763 and 792 MiB. A stalled follower drops appends before Raft sees them, so its leaders already probe at the right index, and a heartbeat's response resumes them.

**Cost.** That catch-up took about 14 s, against about 8 s in the failed attempt, in one run each on a busy machine. If the shard's other follower fails meanwhile, its current reads also wait for the grant.

**Left.** The budget is for each leading node, so a follower of very many nodes can receive more. The follower [now bounds](slow-follower-queues-all-entries.md) what it queues.
