# A reconnection released the hold of earlier cursors

Two independent models found this on real processes: with `hold=120s`, a cursor of 17 s got `below_watermark`.
A client reopens its stream from the last cursor that it has received. The new watch held only that cursor, and deleted the snapshot that trailed it.

A resumed watch now reads the snapshot that its cursor names, and continues behind it. The cursor has no times of delivery, so the watch assumes that each cursor was sent at its timestamp.
That is wrong for a consumer that lags, so the earlier timestamp also stays held until its snapshot would have expired. Until that snapshot's renewal is due, each reconnection replaces it by an equal one.

| Rejected by reasoning | Why |
| --- | --- |
| Leave the earlier snapshot to expire | One snapshot for each reconnection, against a limit of 1,024 |
| Start again at its timestamp | A consumer that always runs for less than its hold would never release any history |
| Put the schedule into the cursor | A new cursor format, which earlier nodes refuse |

Costs: a resumed hold lists the tenant's snapshots once. A watch that reconnects each second has up to 11 snapshots in place of one, and keeps up to about twice its hold of history.

A hold also hid the deletion of its tenant: the cursor before `tenant_deleted` can be above the deletion, where no snapshot can be created. The start now ignores `tenant_not_found`, as a renewal did.

Tests: `TestHoldKeepsASavedCursorAcrossReconnections`, `TestHoldFollowsAWatchThatKeepsReconnecting` and `TestWatchWithAHoldResumesBeforeTheDeletionOfItsTenant`.
