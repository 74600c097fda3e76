# A moved node exits as an outdated copy (open)

**Found** by an independent model that tested the [refusal of copies](bug-copy-takes-over-address.md), which introduced it.

**Symptom.** A node moves while a peer is down. That peer returns together with the moved node's original directory. The current directory then exits at every start, with the advice to empty it. No write was lost.

**Cause.** The peer has missed the move, so it witnesses the original's new run. The moved node takes that one witness as proof, and nothing retracts it.

**Why it is open.** No fix was built. Ignoring the witness would leave the two nodes refusing each other. The peer would have to drop a witness, which S4 never does.

**Test.** `TestMovedNodeSurvivesAPeerThatWitnessedItsOriginal` is expected to fail.
