# A shrinking catalog removed a voter that its majority needed

Found by an independent model that tested the operator's tools.

**Symptom.** With zones a, a, b, b, c and both disks of zone a stalled, a decommission in zone b stopped the catalog. With zone a down, the decommission hung without a cause.

**Cause.** The planner always removed the leaving voter first, which left two working voters of four. The leader refuses that if the others are down, but counts a stalled node as alive.

**Fix.** The planner removes a live voter only if a majority of the others is live and not stalled. So it removes a voter of zone a first.

**Test.** `TestShrinkingCatalogKeepsALiveMajority`.

**Limit.** The planner learns of a stall after 3 s and a report. A removal that begins earlier still needs the stalled voters, as one does that precedes the stall.
