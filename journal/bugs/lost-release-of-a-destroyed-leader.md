# An idle shard stayed without a leader after a lost release

**Found** by the [review of the lease model](../decisions/lease-model.md).

**Cause.** Followers that miss a release stay bound. The former leader repeats it, but not once its replica is destroyed. Only a request then made a follower ask, so the shard did no cleanup until one arrived.

**Fix.** A follower that has heard nothing from its leader for a minute asks. A leader that still leads does not answer.

**Test.** The last case of `internal/consensus/testdata/lost_release`.

**Cost.** One message a minute from each follower of an idle shard.
