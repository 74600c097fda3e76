# Contradictions in the manual of cluster version 4

An independent model listed 13 places where the released documents, protos and comments contradicted each other. Another model compared each with the code of cluster version 5, by reading. [An earlier list](manual-contradictions.md) has the same numbers.

| | Statement | Exception elsewhere | Verdict |
| --- | --- | --- | --- |
| D1 | An expiry is never early | A wrong majority of a shard's clocks advances it | Text and comment corrected. Clocks within the bound of the cluster's time cannot be told from right ones |
| D2 | A timestamp is above every write acknowledged earlier | Only those acknowledged before the write began | Proto corrected. A repeat returns its first timestamp, and concurrent responses can pass each other |
| D3 | After any code but `outcome_unknown`, a request was not applied | A range deletion; `SetLogging` | A page of a range deletion keeps the rule: it fails only if it has deleted nothing, or with `outcome_unknown`. The clients' loops over pages say that they are not atomic. `SetLogging` broke the rule: [fixed in the product](../bugs/logging-change-reported-as-refused.md) |
| D4 | A range deletion may be repeated | Only with the same `at` | Proto and comment corrected. A page may be repeated unchanged, but a new first page takes a new timestamp |
| D5 | A group never exceeds its limit | Puts fail shortly after it has | Comment corrected. The leader refuses the write that would exceed it |
| D6 | A repeat with another expiry is refused | Only with a longer TTL | [Fixed in the product](../bugs/repeat-with-a-shorter-ttl.md) |
| D7 | The watermark is the oldest readable timestamp | Reads up to the safe point may be refused | Texts corrected. The response has both, and the proto already defined them |
| D8 | A handle works while the catalog is down | Tokens stop after 10 minutes | Text corrected. That limit bounds the use of a revoked token |
| D9 | A backup never delays a write, and loses about 10 s | The write p99 rises, with 13 to 21 s at risk | The first is corrected: no write waits for it, but it takes CPU time. The second figure was already gone |
| D10 | `monitor` permits diagnosis | Half of it, or none | Text and comment corrected: the slow requests, and the rankings other than that of keys |
| D11 | Under-replicated means fewer live replicas | Also a lagging or cut-off voter | Proto corrected |
| D12 | Above the bound between nodes, writes are refused | Two such clocks are only a warning | Help and README corrected. A node stops leading if it is that far from most others |
| D13 | No tenant displaces another | One can delay its neighbours, and dozens exhaust the snapshots | Text corrected: the admission prevents starvation, not delay. The limits of snapshots are no part of load control |

The README's speed table lacked its conditions. It now names the quiet hosts, the shards at the start, the split before loading and the number of runs. The journal does not say how quiet the host of the comparison with etcd was.
