# A slow node made a minority of wrong clocks a majority

**Found by** an independent model that tested clocks and slow links.

**Symptom.** Two of five clocks drifted back by 3 s, and the messages of a third node took 2.6 s. The two kept leading, and stamped writes 3 s in the past.

**Cause.** An answer agrees with every clock that its round trip allows, so that a slow link is no evidence of skew. The slow node thus counted for both sides.

**Fix.** A node counts as silent if its clock may be beyond the bound of the local one, and within the bound of one that disputes it. Without a dispute, a slow answer counts as before.

**Test.** `TestSlowAnswerDoesNotDecideBetweenTwoClocksThatItAdmits`.

**Cost.** The right clocks lose that node's answer too. If the other nodes are tied, all refuse requests, as if it were down.
