# Nodes that restarted with a wrong clock followed it once their peer paused

**Found by** an independent model that tested the clock fixes. One of two nodes, or two of three, restarted an hour ahead. The running peer contradicted them, and then paused for 8 s. Writes were stamped an hour ahead.

**Cause.** An answer expires after 5 s, and a wall clock that no current answer contests was accepted, as after a start of all nodes.

**Fix.** A node without a time remembers that its wall clock was contested. It accepts that clock only after the holdover, or beside a node that stamps with it.

**Test.** `TestStartedNodesRememberAMismatchOfTheirClock` fails without the fix.

**Cost.** If the contradicting node was the wrong one and fails, the others still wait up to 64 s.
