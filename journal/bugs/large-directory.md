# A directory above 64 MiB locked out every Go client

Found by an independent model that tested the limits of growth. With 8,400 shards that start at keys of 4 KiB, no Go client or CLI command could connect.

**Cause.** A node returned all routes in one response, which exceeded the limit of a frame. So did the controller's list of shards.
A page of the controller's feed to the nodes was bounded in routes, and not in bytes.

**Fix.** The directory and the feed have pages of 1 MiB, and the list of shards has pages of 16 MiB. A page continues at a key, so a tenant's token asks only for its own
keys, and learns no other. The timeout of a directory page doubles after a live node has exceeded it, because a fixed 2 s never sufficed on a slow link.

**Tests.** `TestClientConnectsWithADirectoryAbove64MiB`, `TestLargeDirectoryArrivesInPagesOverASlowLink`, `TestDirectoryPagesResumeOnlyAtTheTokensOwnKeys`,
`TestListOfShardsJoinsItsPagesAcrossAMerge` and `TestFeedPagesAreBoundedInBytes`.

**Cost.** `Connect` makes one round trip for each MiB. A list of shards above 16 MiB is not from one instant. A client of `457dfda` still asks for a single page.

## Reports and inventories

With 8,400 such shards on one node, its complete report and its inventory for a rebuild each had 69 MB. Its answer to an inspection, which precedes a rebuild, lists the same descriptors.

**Fix.** A report has at most 4 MiB of served shards and 4 MiB of leaderless ones, and later reports have the rest in turn. A shard whose new term or descriptor is omitted counts as stopped until then.
A report above 512 KiB bypasses the relays. Inventories and inspections have pages. The node keeps the list until its last page is read,
because a span that a merge moved between pages would look lost.

**Rejected.** The first version kept nothing, and restarted the list after any change of a descriptor. On real processes beside running repairs, no plan arrived within a minute.

**Tests.** `TestReportOfShardsWithLongBoundsFitsAMessage`, `TestLeaderlessReplicasWithLongBoundsAreReportedInTurn`, `TestInventoryOfShardsWithLongBoundsFitsAMessage` and `TestMergeBetweenPagesOfAnInventoryLosesNoSpan`.
`TestNodeWithDescriptorsAbove64MiBReportsAndAnswersARebuild` runs real processes with `-heavy`. Without pages, the rebuild says that the large node does not answer.

**Cost.** A new controller needs 17 reports to learn of all shards of such a node. A node of `457dfda` asks for, and answers with, a single page.

## Plans, status answers and slow links

The plan of a rebuild had 69 MB for 4,200 lost shards, and a node's answer for the status grew likewise.
With 2,242 such shards on a link of 8 MB/s, a page of 16 MiB exceeded an inspection's 1.5 s. `declare-lost` and `rebuild` took the live node for silent, and refused.

**Fix.** The response to the client and the recorded plans replace the end of each long bound by a digest, and the controller prepares 1,024 shards at a time.
A status answer has at most 1 MiB of bounds. The first page of an inspection or inventory has 16 KiB, and later ones 1 MiB, for which an inspection waits 5 s.

**Tests.** `TestPlanOfShardsWithLongBoundsFitsAMessage`, `TestShownPlanWithLongBoundsPermitsOnlyItsOwnLoss`, `TestAnswerWithLongBoundsFitsAMessageAndCountsItsVoters` and `TestNodeWithLongBoundsIsNotSilentOnASlowLink`.
Only the slow link ran on real processes: a plan and a declaration each took under 10 s.

**Cost.** One round trip for each MiB. If a long bound of a shown plan has disappeared, the rebuild asks for a new plan.
