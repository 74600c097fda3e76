# Two declarations each counted the other's node

Found by an independent model that followed leads from the code.

**Symptom.** Old copies of two of three directories started at once. Each declared its ID lost, both healthy nodes quarantined their data, and the catalog was gone.

**Cause.** Nothing ordered two declarations between their survey and their announcement. Nothing excluded two rebuilds either.

**Fix.** A declaration reserves itself on every node that answers, and repeats its check with those answers. Two that need a majority of one shard meet on a node,
and the later one does not count the earlier one's IDs. A refused one releases its reservations. A rebuild refuses while another node coordinates one.
The [check of heartbeats](live-node-declared-lost.md) also stops each of the two copies by itself.

**Tests.** `TestDeclarationDoesNotCountTheNodeOfAReservedOne` and `TestOnlyOneOfTwoConcurrentRebuildsRuns` in `internal/sim`.

**Cost.** One more round of requests. If a coordinator fails after its reservation, the named nodes do not count for other declarations for a minute.

**Restarts.** At first reservations were only in memory, so a restart of the common node removed the protection. A node now stores a reservation before it answers, and restores it for a whole minute.
`TestReservationSurvivesARestart` shows that. A reservation and its release each take up to 100 ms and a sync longer.

**Limits.** Builds of cluster version 2 keep no reservations. A coordinator that is cut off for over a minute just after recording the loss loses this protection.
The first ID must then also have been silent to all nodes for 3 s, and have returned. Reservations without an expiry would let one failed coordinator block all later declarations.
