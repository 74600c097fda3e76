# A small tenant beside each kind of flood

`go test ./test/knownissues -heavy -run TestFloodOfOneTenantFailsNoOtherRequest -v` floods the node that also leads the catalog and a small tenant's shards, for 15 s.
Three nodes with `--memory 1GiB` and the callers shared four cores of a machine with a load average of 40. Each row is one run, with at most 300 samples for each column.

| Flood | Get | Put | Scan | Transaction | Start of a watch | Creation and revocation | Peak MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | 1 | 5 | 4 | 16 | 4 | 24 | 110 |
| 2,000 gets | 12 | 13 | 12 | 20 | 27 | 39 | 109 |
| 2,000 puts of 1 KiB | 20 | 20 | 20 | 40 | 33 | 67 | 678 |
| 64 puts of 4 MiB | 14 | 25 | 32 | 48 | 41 | 65 | 381 |
| 2,000 scans | 14 | 12 | 12 | 15 | 28 | 37 | 113 |
| 2,000 counts | 5 | 15 | 13 | 29 | 16 | 45 | 117 |
| 1,500 transactions of 200 KiB | 53 | 43 | 57 | 57 | 64 | 86 | 667 |
| 500 initial scans of watches | 23 | 27 | 44 | 31 | 65 | 44 | 555 |

The figures are the p99 in ms. No request failed, but the goal of 20 ms is missed in most cells. The causes were not traced, and the flood's callers compete for the same cores.
Commit `4d6a9338` fails beside the counts, with a median scan of 4.2 s, and beside the transactions. Its other rows were not run.
