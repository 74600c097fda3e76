# A directory above 64 MiB locked out every Go client

Found by an independent model that tested the limits of growth. With 8,400 shards that start at keys of 4 KiB, no Go client or CLI command could connect.

**Cause.** A node returned all routes in one response, which exceeded the limit of a frame. So did the controller's list of shards.
A page of the controller's feed to the nodes was bounded in routes, and not in bytes.

**Fix.** The directory and the feed have pages of 1 MiB, and the list of shards has pages of 16 MiB. A page continues at a key, so a tenant's token asks only for its own
keys, and learns no other. The timeout of a directory page doubles after a live node has exceeded it, because a fixed 2 s never sufficed on a slow link.

**Tests.** `TestClientConnectsWithADirectoryAbove64MiB`, `TestLargeDirectoryArrivesInPagesOverASlowLink`, `TestDirectoryPagesResumeOnlyAtTheTokensOwnKeys`,
`TestListOfShardsJoinsItsPagesAcrossAMerge` and `TestFeedPagesAreBoundedInBytes`.

**Cost.** `Connect` makes one round trip for each MiB. A list of shards above 16 MiB is not from one instant. A client of `457dfda` still asks for a single page.

**Left.** A node's complete report and its inventory for a rebuild have no pages. With 8,400 such shards on one node, each has 69 MB.
`TestReportOfShardsWithLongBoundsFitsAMessage` and `TestInventoryOfShardsWithLongBoundsFitsAMessage` show those sizes. The effect on a running cluster was not tested.
