# A learner kept a lost voter in its shard

Found by an independent model that tested the operator's commands.

**Symptom.** The catalog had a learner on an unreachable node, and kept a voter that was declared lost for up to 10 minutes.

**Cause.** A shard with a learner was hidden from all later stages of the planner.

**Fix.** The planner removes a learner that replaces no lost voter, if the shard can then remove or replace one at once.

**Test.** `TestLearnerDoesNotDelayTheRemovalOfALostVoter` in `internal/controller`.

**Cost.** That learner's copy is repeated later.
