# A leader resent its backlog to a full follower without a pause

**Found by** an independent model, in the simulator. An earlier commit had shrunk the test's entry from 3 MiB to 256 KiB because of it.

**Symptom.** The leader sent one entry of 3 MiB 72 times, and committed nothing for 17 s.

**Cause.** A leader ignored the pause of a follower that it needed, so that this could use its reserve at once. The follower answered only one refusal in each delay, so a new leader never paused either. It asked for a snapshot only after 15 s.

**Fix.** A refusal says whether the follower knew that it was needed. A pause ends early only if the follower has become needed, or is no longer full, and its delays then start again at 1 s.
Every dropped append gets an answer. A needed follower asks for a snapshot once it has been refused for 2 s.

**Tests.** `TestLeaderBacksOffFromANeededFollowerWithoutSpace`. `TestNeededFollowerTakesASnapshotInPlaceOfABacklogThatDoesNotFit` has its 3 MiB again, and allows 6 s instead of 60.

**Cost.** A needed follower that gains space but stays full waits for up to 20 s. The backoff toward a needed follower requires cluster version 5.
