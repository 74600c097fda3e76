# A brief fault promoted a learner that had been refused

**Found by** an independent model that tested [the previous fix](move-between-disagreeing-clocks.md).

**Symptom.** With one member down, a move waited because of its target's clock or disk. A restart of a voter, or a slow link for a second, completed it, and the shard stopped.

**Causes.** The leader permitted an unhealthy majority whenever the present one was unhealthy too, however briefly. One slow heartbeat also made two clocks appear to agree.

**Fix.** A majority whose clocks disagree is never permitted, and that refusal lasts 10 s. One with a slow disk is permitted after the present majority has had one for 10 s.

Another independent model then showed two gaps. Two stalls 11 s apart counted as one, because the disks were judged only while the learner had caught up; they are now judged throughout the move.
A new leader knew of no refusal; it now waits 10 s before its majority depends on a learner that it did not add.

**Tests.** `TestBriefFaultDoesNotCompleteAWaitingMove` and `TestOnlyALastingSlowMajorityAcceptsAMoveToASlowDisk` fail without the fix.

**Cost.** While most disks of a shard need over 300 ms for a sync, each move takes 10 s longer. A fault that lasts over 10 s can still complete a move.
