# Go's garbage collector

**Problem.** With cgo, Pebble's cache and memtables are outside the Go heap. The live heap is small and every request
allocates, so at the default `GOGC=100` a node collects about twelve times a second.

**Measurement.** `workload kv --keys 20000 --warmup 1s --duration 6s`, three nodes sharing three cores, 6 shards,
`--memory 2GiB`, settings alternated three times. The machine had a load average of 27 to 51 on 32 cores, so compare
the rows only with each other. CPU is that of all nodes, start and load phase included, for each shard request.

| `GOGC` | CPU, µs | Operations a second | Collections a node | Resident MiB a node |
| --- | --- | --- | --- | --- |
| 100 | 89, 96, 83 | 28,500, 26,400, 29,600 | 90 to 95 | 120 to 127 |
| 400 | 74, 85, 80 | 35,300, 29,100, 30,800 | 15 to 17 | 149 to 163 |
| off, memory limit only | 88, 78, 87 | 27,900, 31,900, 27,900 | 0 | 507 to 554 |

**Choice.** 400, under a soft limit of half the budget. It used less CPU than 100 in each round. The expectation that
`off` would be fastest was not confirmed: it was no better within the noise, and always grows to the limit, which
matters with many nodes on one machine. These runs ended before its first collection, so they include the first
touch of every page and do not show its steady state.
