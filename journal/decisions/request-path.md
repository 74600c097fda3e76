# The request path, one change at a time

## Method

Each change is compared with its parent commit. One driver ran both builds through `--binary`, alternately, three times each, on a quiet
32-core EPYC virtual machine. The driver is that of `e904ebd` for the first two changes, with a local patch that prints the counters of
`idle` during `parcel`, and that of `854dae5` for the last two. A cell is the median run, with the range in parentheses. Rates are for
the whole cluster.

The `parcel` runs use the default rig and `--keys 300000 --duration 8s --warmup 2s`. They are shorter than the retention, so they do not
show cleanup in a steady state. None of them, before or after a change, met the latency limits.

## A cache of newest versions (`cf2dde3`)

`kv --only-driftproof --rounds 1 --concurrency 768 --retention 8s --warmup 10s --duration 10s`

| Figure | Before | After |
| --- | --- | --- |
| Operations a second | 232,608 (202,564 to 256,153) | 296,862 (257,784 to 309,710) |
| Server CPU per operation, µs | 44.6 (40.3 to 51.4) | 33.9 (32.2 to 40.2) |
| Read p50, ms | 1.57 (1.44 to 1.86) | 1.20 (1.12 to 1.30) |
| Read p99, ms | 8.6 (7.9 to 10.6) | 6.8 (6.7 to 8.7) |
| Write p50, ms | 6.34 (5.63 to 6.91) | 5.06 (4.80 to 5.63) |
| Write p99, ms | 16.0 (14.9 to 18.7) | 14.3 (14.1 to 18.7) |

Both builds became faster from run to run. Within the three adjacent pairs, throughput rose by 27%, 28% and 21%.

## Commit indexes ride on later messages (`4dbedbc`)

`parcel --rate 36000`

| Figure | Before | After |
| --- | --- | --- |
| Server CPU per operation, µs | 321 (315 to 323) | 290 (286 to 301) |
| Raft messages a second | 62,479 (62,255 to 63,402) | 31,624 (30,421 to 32,403) |
| Network messages a second | 44,519 (42,678 to 44,992) | 27,961 (26,663 to 28,588) |
| Syncs a second | 15,739 (14,595 to 15,979) | 16,286 (15,337 to 16,683) |
| Current read p50, ms | 0.58 (0.54 to 0.64) | 0.52 (0.50 to 0.57) |
| Current read p99, ms | 84 (60 to 84) | 55 (46 to 78) |
| Write p50, ms | 4.86 (4.74 to 5.25) | 4.67 (4.61 to 4.99) |
| Write p99, ms | 135 (124 to 137) | 113 (95 to 145) |

The ranges of the syncs and of all latencies overlap.

## Flushes, sweeps and scans yield to requests (`2e1f4e2`)

`parcel --rate 54000`

| Figure | Before | After |
| --- | --- | --- |
| Operations a second | 52,240 (50,714 to 53,834) | 53,633 (53,425 to 53,828) |
| Server CPU per operation, µs | 242 (237 to 252) | 238 (236 to 242) |
| Current read p50, ms | 0.78 (0.73 to 1.30) | 1.78 (1.02 to 2.18) |
| Current read p99, ms | 266 (184 to 393) | 36 (32 to 43) |
| Write p50, ms | 6.8 (6.3 to 11.8) | 12.7 (8.8 to 14.3) |
| Write p99, ms | 307 (227 to 467) | 61 (58 to 79) |

The p50 latencies rose in each of the three pairs.

## A sync gives up its scheduler slot (`854dae5`)

`parcel --rate 54000`

| Figure | Before | After |
| --- | --- | --- |
| Operations a second | 53,955 (53,920 to 53,970) | 53,904 (53,817 to 53,951) |
| Server CPU per operation, µs | 232 (229 to 232) | 243 (241 to 251) |
| Current read p50, ms | 0.72 (0.69 to 0.79) | 0.48 (0.48 to 0.55) |
| Current read p99, ms | 19.2 (17.2 to 24.6) | 10.8 (10.1 to 15.7) |
| Write p50, ms | 6.21 (6.02 to 6.59) | 5.12 (4.99 to 5.50) |
| Write p99, ms | 34.8 (32.3 to 45.1) | 24.3 (23.3 to 31.5) |

## Not measured separately

`ecd4d7b` (injected link delay without garbage) and `210127c` (recycled goroutines) lie between the last two changes. Together they
are the difference between "After" of `2e1f4e2` and "Before" of `854dae5`.
