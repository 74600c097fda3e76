# A revocation is unconfirmed just after a node's restart

Open. **Found by** an independent model that tested the connections between nodes.

**Symptom.** Two seconds after a restarted node was ready, 13 of 21 `token revoke` commands exited with 1 within 70 ms, and named that node.

**Cause.** By reading, a connection keeps its last failure for up to 10 s, and dials again only after a call has failed on it. Both rounds of the confirmation end before that dial.

**Fix.** None was tried. A round could repeat a call that was not sent.

**Test.** `TestRevocationWaitsForTheRedialOfARestartedNode`, expected to fail. Its network is simulated.
