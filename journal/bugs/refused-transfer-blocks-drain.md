# A refused transfer blocked a drain or a decommission

**Found by** an independent model, on real processes.

**Symptom.** With one cut link, the command waited until its timeout and named no cause. The controller sent 72 refused transfers to one node in 75 s.

**Cause.** It always chose the successor with the least load, which a refusal did not change. That transfer also hid the shard from its repair and its replacement.

**Fix.** The controller remembers refused successors for 20 s, tries the others, and then yields to repairs. After 20 s of refusals, the last one is the command's blocker and a warning. [The design](../decisions/steps-report-progress.md) has the alternatives.

**Test.** `TestNodeLeavesBesideACutLink` and `TestBlockedDrainNamesTheRefusal`.
