# A revocation is unconfirmed just after a node's restart

**Found by** an independent model that tested the connections between nodes.

**Symptom.** Two seconds after a restarted node was ready, 13 of 21 `token revoke` commands exited with 1 within 70 ms, and named that node.

**Cause.** By reading, a connection keeps its last failure for up to 10 s, and dials again only after a call has failed on it. Both rounds of the confirmation end before that dial.

**Fix.** The second round uses its remaining time to call the unconfirmed nodes again, after 50 ms and then at doubling intervals. A repeat within the first round was rejected:
it would spend that round on a node that is down, and delay the nodes below it in the tree. A revocation beside a stopped node now takes the second round's 2 s, instead of failing at once.

**Test.** `TestRevocationWaitsForTheRedialOfARestartedNode`. Its network is simulated.
