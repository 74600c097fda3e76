# A contested clock was accepted after it had changed by a second

**Found by** seed 800014 of `TestClockSeeds`.

**Symptom.** Four nodes, which were two of three zones, restarted while most clocks were an hour ahead, and were then cut off. When all four had that error again, they granted a ceiling an hour ahead.

**Cause.** A node [remembered the wall clock](contested-boot-clock-is-followed.md) that a peer had contested. One of them had since been slewed by more than the bound, so its clock counted as a new one, and the others followed it.

**Fix.** The node also remembers the time of that peer. Without another node that has a time, it accepts only a wall clock within the bound of it, or one that has lasted for the holdover.

**Test.** `TestNodesWithAMismatchAcceptOnlyTheTimeThatCausedIt`.
