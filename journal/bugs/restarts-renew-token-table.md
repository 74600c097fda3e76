# Restarts renewed a cut-off group's token table

**Found** by an independent model in the [trial of cluster version 4](../reviews/trial-of-cluster-version-4.md).

**Symptom.** Two cut-off nodes restarted together and then in turn, and accepted a revoked token without end.

**Cause.** A node without a known [age](../decisions/token-table-age.md) counted from its start. After the common restart no node knew one, so each later restart began at 0.

| Option | Verdict |
| --- | --- |
| Pass the start time on | It ends the alternation, but each common restart still gains a period |
| No tokens until the catalog or a peer gives an age | Safe, but a power loss of a zone during a short outage of the catalog would stop its tokens at once |
| The same, except that a node continues from a wall-clock time on its disk | Chosen |

**Fix.** An unknown age is above every limit. A node saves the time at which its table was complete ten times in each period, once its saved revocations cover that time.
The stored time is never later than the true one, so a failed or stalled write is safe and does not delay a refresh. A time in the future is ignored, and no stored time is passed on.

**Limit.** A wall clock that is set back during a restart extends that node's period by the step, up to one period.

**Test.** `TestNoRestartRenewsATokenTable`.

**Follow-up.** A timer made the first save. A new cluster that lost power within half a second therefore had no stored age, and refused all tokens while its catalog waited for a node.
`TestStatusNamesTheCommandThatEndsAWaitOfTheCatalog` failed once for that. A node now saves its first age before it accepts a token.
