# A repeated join displaced a node that was returning

**Found** by the simulator, at one of the first 130 fresh seeds with late requests.

**Symptom.** A node had booted without its volume, joined under a new ID, and then booted with the volume again. The cluster refused its reports for several seconds, and moved its replicas to zones that already had one.

**Cause.** A copy of the empty directory's join arrived while the volume's return was being committed. The controller still knew the sender as the owner of the address, and so checked no claim.
The join's transaction followed the return, found its node displaced, and displaced the running one.

**Fix.** The controller answers a join of a start that it has already registered from its memory, as it does a report. Once its memory shows the node as displaced, the claim of the address applies.
Rejected on paper: taking the claim at the start of the return, because a late report of the other directory takes it back.

**Test.** `TestRepeatedJoinDoesNotDisplaceANodeThatIsReturning`.

**Cost.** None. A start whose very first registration arrives during that commit can still displace the node, which returns once the other has been silent.
