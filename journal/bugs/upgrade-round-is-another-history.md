# After an upgrade, the backup took its own manifest for a clone's

Found by an independent model. A manifest was in flight during `cluster upgrade` and a crash of the controller. The backup then stopped until the next `backup start`.

**Cause.** Rounds are recorded only from cluster version 5 on, and the successor's first record made every other round foreign.

**Fix.** The record keeps the timestamp at which recording began, and accepts the rounds below it, as version 4 did. Recording earlier would not cover a controller of the previous release.

**Test.** `TestManifestOfARoundBeforeTheUpgradeIsContinued`.

**Cost.** One field in the catalog's root. A clone's manifest from before the upgrade is not detected.
