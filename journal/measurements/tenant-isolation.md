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

## All kinds of request

`TestFloodWithATenantTokenFailsNoOtherRequest` adds the other operations, HTTP and gRPC, under the tenant's own token. The first eight rows repeat the test above.
Each is one run on three shared cores, at a load average of about 100, so the rows compare with each other only roughly.

| Flood | Get | Put | Scan | Transaction | Start of a watch | Creation and revocation | Peak MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing | 2 | 11 | 5 | 27 | 8 | 32 | 111 |
| Gets | 27 | 27 | 21 | 28 | 35 | 46 | 109 |
| Puts | 19 | 22 | 25 | 46 | 47 | 83 | 700 |
| Large puts | 20 | 36 | 25 | 47 | 38 | 83 | 376 |
| Scans | 24 | 22 | 24 | 42 | 42 | 51 | 181 |
| Counts | 3 | 7 | 16 | 11 | 21 | 24 | 116 |
| Transactions | 75 | 68 | 88 | 64 | 99 | 116 | 659 |
| Watches | 57 | 68 | 70 | 53 | 125 | 101 | 557 |
| Deletes | 37 | 35 | 38 | 52 | 63 | 100 | 557 |
| Large gets | 36 | 42 | 43 | 47 | 46 | 130 | 546 |
| Future gets | 29 | 31 | 30 | 36 | 46 | 79 | 177 |
| Multi-gets | 201 | 194 | 194 | 351 | 481 | 542 | 408 |
| Histories | 23 | 26 | 24 | 35 | 38 | 57 | 483 |
| Write batches | 295 | 295 | 281 | 290 | 482 | 426 | 637 |
| Bulk writes | 29 | 40 | 32 | 74 | 51 | 198 | 687 |
| Atomic batches | 16 | 23 | 20 | 66 | 38 | 111 | 697 |
| Small transactions | 26 | 55 | 37 | 84 | 42 | 144 | 197 |
| Range deletions | 17 | 20 | 18 | 32 | 30 | 73 | 223 |
| Usage | 5 | 6 | 14 | 11 | 19 | 27 | 177 |
| Snapshots | 10 | 13 | 10 | 25 | 21 | 57 | 251 |
| Watermarks | 68 | 85 | 83 | 100 | 123 | 177 | 213 |
| HTTP gets | 93 | 61 | 88 | 102 | 141 | 160 | 260 |
| Large HTTP gets | 38 | 39 | 41 | 51 | 35 | 60 | 394 |
| Large HTTP puts | 101 | 125 | 102 | 189 | 198 | 401 | 510 |
| HTTP scans | 14 | 23 | 14 | 24 | 23 | 39 | 285 |
| gRPC gets | 64 | 92 | 94 | 184 | 172 | 241 | 302 |
| gRPC multi-gets | 62 | 73 | 86 | 159 | 131 | 272 | 341 |

No request of the small tenant failed, and no node exceeded its memory. The goal of 20 ms is missed in most cells, and tenfold beside multi-gets and write batches of 1,000 keys. Two more runs of those gave a get 163 to 356 ms.
In the last, a sleep of 1 ms in the callers' process had a p99 of at most 8 ms. Beside the write batches, the flooded node timed every read below 17 ms, so that delay is outside its shards. It was not traced further.

500 deletions of the same 50,000 keys all ended in `overloaded` or the test's end, without harm to the small tenant. The row has a prefix for each caller.

## On a machine that ran nothing else

Three runs of `f1c6ee79` on 32 cores, for the worst rows above. The CPUs waited for the host's for 42 to 100 s in each run of 196 s, so the host was contended. A cell is the range of the p99 in ms. No request failed.

| Flood | Get | Put | Scan | Transaction | Start of a watch | Creation and revocation |
| --- | --- | --- | --- | --- | --- | --- |
| Transactions | 3 to 5 | 4 to 6 | 4 to 5 | 7 to 11 | 8 to 10 | 20 to 25 |
| gRPC gets | 5 to 6 | 6 to 17 | 8 to 10 | 11 to 14 | 12 to 15 | 25 to 37 |
| Large HTTP puts | 9 to 13 | 16 to 18 | 14 to 17 | 25 to 32 | 16 to 29 | 39 to 47 |
| HTTP gets | 10 to 18 | 16 to 23 | 18 to 35 | 21 to 35 | 17 to 39 | 35 to 63 |
| Multi-gets | 9 to 29 | 9 to 65 | 16 to 32 | 12 to 46 | 34 to 58 | 34 to 77 |
| Write batches | 73 to 81 | 78 to 91 | 82 to 98 | 67 to 90 | 111 to 179 | 95 to 160 |

The medians beside write batches are 1 ms for a get and 2 ms for a put. The probes share a process with the flood's callers. In three runs on a shared machine, an echo through a pipe in that process had a p99 of 21 to 30 ms, and the get 37 to 80. So that process causes a part of the tail, and the rest is not traced.

`bench/run.sh flood` alternated with `4d6a9338` in those runs, whose CPUs waited for 4 to 64 s. A cell has the other tenants' write p99 in each run, and then their read p99.

| Flood | `4d6a9338` | `f1c6ee79` |
| --- | --- | --- |
| None | 9, 5, 15; 8, 3, 3 | 2, 4, 3; 2, 2, 2 |
| 4,096 callers | 18, 12, 13; 13, 6, 7 | 9, 13, 11; 5, 7, 6 |
| A bulk load | 14, 82, 27; 8, 5, 5 | 38, 19, 32; 4, 4, 3 |
| Slow uploads | 17, 19, 166; 8, 9, 7 | 73, 115, 21; 9, 9, 10 |
| Large gets | 11, 7, 10; 9, 5, 4 | 20, 8, 13; 4, 5, 8 |
| Large puts | 8, 8, 42; 3, 3, 26 | 6, 11, 11; 2, 3, 4 |
