# A full voter and the loss of the leader stop reads

**Open. Found by** an independent model, on real processes.

**Symptom.** One of three nodes had 44 MiB free, and missed 60 MiB of puts. After the leader was killed, gets were `unavailable`. Neither a new node nor the deletion of a tenant helped. Space on the full volume ended it within 1 s, and no write was lost.

**Cause.** A new leader serves only after it has committed an entry of its term. That needs the full voter, which can take neither the backlog nor a snapshot. Adding a learner and deleting a tenant need a commit too.

**Options.** None was built.

| Option | Obstacle |
| --- | --- |
| Serve reads before the first commit | The leader cannot tell which of its last entries are committed, so it could read only below them, or keys that they do not write. That changes the rules of reads and leases, and needs a model first |
| Let the full voter acknowledge entries without storing them | A committed write would then have one copy |
| Refuse puts once one voter falls behind by its free space | One full disk would stop writes, which is the more frequent fault |

The runbook and rule S12 now say that such a voter counts as down, and which remedies work.

**Test.** `TestReadsContinueBesideAFullVoterThatHasMissedMoreThanItsFreeSpace` is expected to fail. It also requires that reads resume once the volume has space.

**Why the first option is not enough.** Suppose that the old leader has logged a write that the new one lacks. Until the full voter stores an entry of the new term, the old leader can return, win that voter's vote, and commit the write.
Its timestamp is below the reads that the new leader has served meanwhile, even of keys that the new leader's log does not write. So the voter would have to promise durably to refuse that log, without holding the entries that replace it.
The loss of the new leader's disk would then leave a majority that can elect nobody.
