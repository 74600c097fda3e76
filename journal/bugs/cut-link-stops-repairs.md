# One cut link of a new node stopped all repairs

**Found by** an independent model, on real processes.

**Symptom.** 78 of 120 replicas were not rebuilt 100 s after the repair delay, and the status had no warning.

**Cause.** The learners of one leader got no snapshot, which nothing reported. They held their target's sixteen slots for ten minutes, and the other repairs waited for that target.

**Fix.** The leader reports why a copy does not advance. After 20 s the learner is removed and repairs prefer other nodes, or the shard changes its leader if there is no other. [The design](../decisions/steps-report-progress.md) has the alternatives.

**Cost.** A target that is unreachable for 20 s loses its learners, which it used to keep for the repair delay.

**Test.** `TestRepairEndsBesideACutLinkOfItsTarget` and `TestStatusNamesTheErrorOfAFailingCopy`.
