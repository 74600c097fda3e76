# Making an import's check for later writes cheap

**Problem.** So that its delayed requests undo nothing, an import read a timestamp from the shard before each request, and the leader searched each key for a later version.
An independent model measured imports 8 to 40% slower than at `4d6a9338`.

| Change | How it stays safe |
| --- | --- |
| Reuse a shard's read for 1 s | Any timestamp that the shard has passed is below every later write. An older one only skips more keys, which the import repeats |
| Search no key while the leader has stamped only this import's writes above that timestamp | Any other write, a new leader or a merge makes it search again. An import sends no write of a key after an unresolved one |

Three nodes and the command shared two cores of a machine at a load average of 30. Each run imported a million values of 64 bytes into a new tenant, and then again over them. The builds alternated. Cells list the three runs in seconds.

| | `4d6a9338` | Before | With reused reads | And without searches |
| --- | --- | --- | --- | --- |
| New tenant | 6.1, 5.1, 5.1 | 6.8, 5.4, 6.1 | 6.6, 7.4, 6.0 | 5.9, 5.7, 5.7 |
| Overwrite | 5.4, 5.1, 4.4 | 7.8, 6.4, 5.8 | 7.1, 6.6, 5.2 | 4.5, 5.2, 4.9 |
| The nodes' CPU for that | 7.3, 6.9, 6.1 | 11.3, 9.4, 8.5 | 10.2, 9.7, 7.7 | 6.0, 6.8, 6.4 |
| New tenant, 30 ms between the nodes | 8.4, 9.1, 9.0 | 9.8, 9.6, 11.6 | 8.6, 9.9, 8.8 | 9.0, 9.3, 8.7 |
| Overwrite, 30 ms | 5.9, 5.8, 5.5 | 8.3, 8.4, 9.6 | 7.9, 8.4, 7.2 | 7.9, 6.6, 7.0 |
| The nodes' CPU for that | 7.5, 7.4, 6.8 | 10.8, 11.0, 12.6 | 11.1, 11.6, 9.8 | 10.3, 8.3, 8.8 |

I first took the read for the main cost. It matters only over a long round trip, and the searches were about a third of the nodes' CPU in an overwrite.
By the medians, the four cases were 19, 26, 9 and 46% slower than the release, and are now 12% slower, 4% faster, equal and 21% slower. The rest was not traced.

**Limit.** A shard that others also write, in any tenant, is searched as before.

**Not built.** Using the session's timestamp needs no read at all, but it can be ahead of the shard, and so above a later write.
