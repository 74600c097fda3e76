# A rebuild created a second shard with a live shard's ID

**Found by** `TestRebuildSeeds` 1500161, and traced by an independent model.

**Symptom.** A cut-off leader logged a split, and its successor committed a repeat with the same new shard ID. A later rebuild of the left half applied the first leader's whole log.
That created a second right half, with the ID and generation of the healthy one, from older data.

| Option | Result |
| --- | --- |
| Apply nothing beyond the known commit index | Drops logged writes that may have been acknowledged, which a rebuild keeps today |
| A new ID for each leader that the controller tries | Leaves an orphan with the healthy half's span and generation, and does not cover logs that exist already |
| Omit a split unless it is known to be committed | Chosen |

**Fix.** A leader proposes nothing between a split and its application, and a later leader proposes nothing before it has applied all earlier entries. So a command behind a split proves its commit,
and so does the stored commit index. Any other split is the last command of the log, and the rebuild stops before it. A split now has an entry of its own, so that omits no write.
The survivor is then one that has missed the split, which the plan already handles.

**Test.** `TestRebuildOfALeftHalfLeavesTheHealthyRightHalfIntact` failed on the unchanged invariant that one generation has one descriptor. Seed 1500161 passes.
