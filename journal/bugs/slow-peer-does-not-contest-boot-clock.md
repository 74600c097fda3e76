# A slow peer did not contest a wrong clock at a start

**Found by** an independent model that tested clocks. Two of three nodes started with clocks an hour ahead, 600 ms away from the node that kept running. The error lasted 6 s, and timestamps stayed an hour ahead.

**Cause.** Nodes without a time took their own wall clock once a peer had been silent for 1 s. That second includes the handshakes of a new connection.

**Fix.** While no answering node has a time, a check waits for all nodes or for 5 s. That covers four round trips of 1 s, above which a stream ends anyway.

**Test.** `TestSlowNodeContradictsTheClockOfStartedNodes`. The tester's script passes with 2 of 3 and with 3 of 7 wrong clocks.

**Cost.** If every running node has just started and another is down, service begins 4 s later. A refused connection could end the wait early, but the clock's messages have no result to show one.

**Limit.** A partition of over 5 s still looks like a downtime of the other nodes.
