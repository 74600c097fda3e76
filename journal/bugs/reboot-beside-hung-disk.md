# A rebooted node waited for a peer whose disk hung

**Found by** an independent model, on real processes.

**Symptom.** Their common shards stayed unavailable, also after the repair delay, and the status blamed the network.

**Cause.** The hung node could not record the rebooted one's run, and so did not answer it. It still sent heartbeats, so no checkpoint had excluded it.

**Fix.** A node whose sync has hung for 3 s sends no heartbeats until it ends, as one with a stalled worker already did. It does so only if each of its shards has a fast majority without it, because reads continue through a stall of a majority.
A first version asked only that most of its peers were fast, and silenced two stalled followers of one shard.
The status names the hung disk.

**Rejected.** Excluding a peer that is still alive: the checkpoint's proof needs that no replica is bound to an excluded node.

**Cost.** After a stall of over 5 s, the node rejoins its data shards only through the catalog, like any node that was down.

**Test.** `TestRebootedNodeServesBesideAPeerWhoseDiskHangs` now has six nodes. With three, the catalog lacks a majority, and the shards wait as they do for a node that is down.
