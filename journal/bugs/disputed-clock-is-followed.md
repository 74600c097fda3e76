# In a cluster of two, one wrong clock was followed once its peer paused

**Found by** an independent model that tested the new rule for clock steps, which had introduced it. One clock was an hour ahead for 68 s, and the other node then paused for 7 s. Writes were stamped an hour ahead.

**Cause.** A tie refutes no clock, so the disputed one collected its 64 s of stability. Half of the nodes suffice to follow a step when no other answers.

**Fix.** A clock's stable time restarts at every check in which at least as many answers contradict it as confirm it.

**Test.** `TestMismatchedClockIsNotFollowedWhenItsPeersGoSilent` fails without the fix.

**Cost.** None.
