# A brief fault promoted a learner that had been refused

**Found by** an independent model that tested [the previous fix](bug-move-between-disagreeing-clocks.md).

**Symptom.** With one member down, a move waited because of its target's clock or disk. A restart of a voter, or a slow link for a second, completed it, and the shard stopped.

**Causes.** The leader permitted an unhealthy majority whenever the present one was unhealthy too, however briefly. One slow heartbeat also made two clocks appear to agree.

**Fix.** A majority whose clocks disagree is never permitted, and that refusal lasts 10 s. One with a slow disk is permitted after the present majority has had one for 10 s.

**Tests.** `TestBriefFaultDoesNotCompleteAWaitingMove` and `TestOnlyALastingSlowMajorityAcceptsAMoveToASlowDisk` fail without the fix.

**Cost.** While most disks of a shard need over 300 ms for a sync, each move takes 10 s longer. A fault that lasts over 10 s can still complete a move.
