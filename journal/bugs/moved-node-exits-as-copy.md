# A moved node exited as an outdated copy

**Found** by an independent model that tested the [refusal of copies](copy-takes-over-address.md), which introduced it.

**Symptom.** A node moves while a peer is down. That peer returns together with the moved node's original directory. The current directory then exited at every start, with the advice to empty it. No write was lost.

**Cause.** The peer has missed the move, so it witnesses the original's new run. The moved node took that one witness as proof, and nothing retracts it.

**Fix.** A node stores the last eight addresses that it has left. It continues after a refusal if all of this holds:

| Condition | What it excludes |
| --- | --- |
| The refusing peer knows its ID at one of those addresses | The original, which has a witness on its side too |
| Another node admits it at its address, and the refusing peer admits that node | The nodes of a clone, which admit only each other |
| The original is silent, or becomes so within about 5 s | Two processes that keep running under one ID |

**Rejected.** The peer cannot drop its witness, because it may have committed writes with the original. A quarantine would heal the cluster unattended, but gives up an ID that other shards may need for a majority.

**Tests.** `TestMovedNodeSurvivesAPeerThatObserveedItsOriginal`, `TestOnlyOneOfTwoDivergedDirectoriesExits` and `TestNodesOfACloneDoNotConfirmEachOthersMoves`.

**Limit.** The two nodes still refuse each other, so the shards that they share stay under-replicated until the operator replaces the moved node. Its log says so.
It still exits if it reaches no node that has accepted the move, and can be started again later.
