# The dashboard stated false things during faults

**Found by** an independent model, in a browser.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An outage looked like normal traffic | The histograms counted failed requests | They omit failures | `TestFailedWritesAreNoThroughput` |
| "no longer: no log sync" came 14 s early | A warning with other nodes counted as another warning | Events compare warnings without their lists of nodes | `TestWarningContinuesWhileItsNodesChange` |
| An outage of the catalog left an unbroken line, and no event | No controller runs then, and lines joined gaps of 25 s and more | A line breaks at 2.5 s, and a gap above 13 s is an event | `TestOutageOfTheCatalogIsAnEvent` |
| An outage of 19 shards had one event, for 5 unnamed ones | Only its start was an event | Each new peak is one, and names the shards | `TestGrowingOutageNamesItsShards` |
| A limited tenant was missing from the busiest | Only served requests counted | It ranks by its demand | `TestLimitedTenantRanksByItsDemand` |
| A large tenant vanished after a change of leader | The new leader had no estimate yet | A size lasts for 30 s | `TestTenantKeepsItsSizeWhileItsShardChangesItsLeader` |
| A deleted tenant ranked first, unmarked | Its name was cached | It is marked | `TestRankingMarksADeletedTenant` |
| A starting node was "beyond the clock bound" | Every unverified clock had that text | A clock near its peers' is "awaiting clock verification" | `TestStartingNodeIsNotBeyondTheClockBound` |

The error for a mistyped token now names the valid characters. The tiles say that they count the catalog, and that they omit the timeouts of Go clients.

**Cost.** A request that times out no longer raises the p99 or its warning. It shows among the failures.

**Left.** The size of a tenant with several shards is too low until the new leader of one has estimated it.
