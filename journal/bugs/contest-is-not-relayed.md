# A contested clock was accepted through a started node that heard no running one

**Found** by an independent model that tested [the previous fix](contested-boot-clock-is-followed.md).

**Symptom.** Two zones restarted an hour ahead. The third contradicted one of them, and was paused or cut off from the other. Writes were stamped an hour ahead.

**Cause.** Only the node that had heard the contradiction remembered it. Its answer still completed the quorum of the others, and it then followed them.

**Fix.** The answer of a node without a time carries the time that contested it. A node with the same wall clock adopts that contest.

**Test.** `TestMismatchReachesAStartedNodeThatHearsNoRunningOne` fails without the fix.

**Cost.** Two fields in the answer. If the contradicting node was the wrong one, restarting it no longer ends the others' wait of up to 64 s.
Seed 1100831 of `TestLostNodeSeeds` restarted all nodes in turn during a holdover, and missed its deadline by that wait. The simulator's longer deadline for a holdover now also applies while a started node remembers the contest.
