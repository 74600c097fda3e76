# Contradictions in the manual

An independent model listed 13 places where the documents of `457dfda` contradicted each other. Another model compared each with today's code, by reading.

| | Statement | Exception elsewhere | Verdict |
| --- | --- | --- | --- |
| D1 | No rollback of one disk loses a write | A snapshot of a virtual machine with its memory | Text corrected. Such a node has no state left that could show the rollback |
| D2 | Reads below the watermark stay refused | An idle shard could answer them after a restart | [Fixed in the product](../bugs/refused-read-is-answered-later.md) |
| D3 | A repeat returns the first result | The tenant's fence came first | [Fixed in the product](../bugs/repeat-after-deletion.md) with `tenant_id`. Without it, a repeat equals a first write of the successor: text corrected, and a known issue |
| D4 | A tenant's snapshots block no other caller | The limits on the totals | Text corrected. One tenant has 1,024, and the totals start at 65,536. They bound the catalog's records, and refuse no snapshot of the cluster |
| D5 | `ErrDiskFull` is about the leader's disk | Any replica's disk refuses puts | Comment corrected |
| D6 | Reads and writes need no catalog | A tenant's first request, and a returning node | Text corrected. Only the catalog has the names, and its checkpoints may have excluded the node |
| D7 | A restarted process serves, whichever nodes are down | It needs a verified clock, and may have to rejoin | Text corrected. Both waits protect promises |
| D8 | The status needs the catalog | It shows waits without it | Text corrected. Without the catalog it answers only while shards wait after a restart |
| D9 | A node outside the bound stops leading | Only if it is that far from most peers | Text corrected. Two clocks cannot show which one is wrong |
| D10 | Timestamps lead by at most the bound plus 750 ms | `verify` allows the bound plus 1 s | Text corrected: it names the margin, and the flag that removes it. The default is unchanged, since the fault tests have not run with 750 ms |
| D11 | A new token works at once | Not on a node that is cut off from the catalog | Text and comment corrected. That node answers `unavailable`, never `unauthenticated` |
| D12 | A follower answers without a leader; a current read sees every write | The catalog's confirmation; the lease | The first is corrected. The second now holds by default, and the text names `consistency=lease` |
| D13 | `future_timestamp` is relative to the leader's clock | The cluster's time | Already corrected: all texts name the cluster's time |
