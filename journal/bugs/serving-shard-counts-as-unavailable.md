# The status counted a serving shard as unavailable

**Found by** an independent model, on real processes, in 4 of 4 runs.

**Symptom.** A shard's followers were cut off from the controller alone, and one was elected. The health was `unavailable`, although every put succeeded.

**Cause.** The former leader answered the poll that it did not lead, and its successor did not answer.

**Fix.** An answer names the live leaders that its replicas follow. A shard serves if a voter that can grant follows a leader that has not answered.

**Test.** `TestShardServesIfAVoterFollowsALeaderThatHasNotAnswered`. The original case passed on six clusters. The runs on 252 and 600 machines, which had the same symptom, were not repeated.

**Cost.** An answer has about 2 more bytes for each follower.
