# A nearly full node that had restarted never caught up on the catalog

Found by an independent model, also in `4d6a9338`, in 6 of 6 runs. The node had 100 MiB free, and missed one creation of a tenant. After another node's failure, no tenant could be deleted and no token revoked.

**Cause.** Only entries in flight were exempt from the floors. After a restart the same entries are a backlog, which needed an eighth of the reserve, however small it was.

**Fix.** If the majority needs the follower, entries without puts or deletes are exempt too while the whole backlog is at most a sixteenth of the available space.

**Test.** `TestNeededBacklogWithoutDataMayUseTheLastSpace`.
