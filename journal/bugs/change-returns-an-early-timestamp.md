# A session's second change of a setting was refused as late

Found by an independent model. A change of limits, a retention or the backup returned a timestamp below its commit, or none. With that as its first attempt, the next change got `stale_attempt`.

**Cause.** The controller's response to those changes had no timestamp.

**Fix.** It has the catalog's highest known timestamp, which is at or above the commit.

**Test.** `TestChangeReturnsAFirstAttemptForTheNextChange`.

**Cost.** None.
