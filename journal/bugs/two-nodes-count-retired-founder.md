# A cluster of two nodes stayed down after a reboot, once a founder had been replaced

**Found by** an independent model that tested restarts.

**Cause.** Each start put the founders back into the address book. With three entries, the sole voter could not confirm that the cluster was too small for a second voter.

**Fix.** The founders are used only without a saved address book, and the count omits inactive IDs. The first alone was not enough, because the book is saved only every 2 s.

**Test.** `TestTwoNodesServeAfterARebootOnceAFounderIsReplaced` fails without the fix.

**Cost.** None.
