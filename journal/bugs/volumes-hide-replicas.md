# Two volumes that return at once hide the replicas of a shard (open)

**Found** while designing the [return of displaced nodes](../decisions/lost-and-displaced-nodes.md).

**Symptom.** Two nodes in turn start without their volumes, and are rebuilt on the directories beneath the mount points. Mounting both volumes then hides two of a shard's three replicas, and it is unavailable.
Nothing is deleted: unmounting the volumes again recovers every write.

**Why it is open.** Until the mounts, each node and each message is the same as after the replacement of two disks, in which case both must be rebuilt.
A rule that keeps a majority off such nodes would leave a cluster of three under-replicated for good after its second disk. After the mounts, no process can read the hidden directories.
A fix needs knowledge from outside the data directory, such as a flag that permits an empty one. An untried source is the mount point of the former ID's directory: an empty node on another one would join only once that ID is declared lost.

**Reduced.** While the former ID can still resume, [only repairs](unmounted-node-took-sole-voters.md) may make a shard depend on such a node.

**Test.** `TestShardServesAfterTwoVolumesHideItsReplicas` is expected to fail, and checks the recovery.
