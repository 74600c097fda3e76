# The request path on busy two-core machines

**Nothing changed.** Seven variants ran on separate machines, and none was better in every respect.

## The problem

On 60 two-core machines, nodes refused requests while a fifth of their cores was idle. Their slow gets had waited 56 to 108 ms for the pool of reads, and 2 to 6 ms in storage.
One task executes up to 64 gets in turn, a two-core node has eight tasks, and the log writes large values past the page cache. **The guess was that gets wait for the disk in turn.** A read also keeps its scheduler slot until the runtime's monitor notices.

## Method

Eighteen two-core servers held 12.5 million keys, and ran `parcel --tenant-exponent 0.7` from eight load machines. A throwaway build changed the variant on all nodes every 4 s, in a rotating order, so the layout, the caches and the hosts were the same for all.
Each cell has four to seven such periods, without their first second. Latency is that of all operations at the client, in the median second. No operation failed, and all histories passed `verify`. The baseline server had 10.5 and 6.5 ms at the p99 of writes and reads, on machines that were 53% busy.

| Variant | At 1,850 a second a node: p50 / p99 in ms; machine busy, %; frames and syncs a second | At 3,700 |
| --- | --- | --- |
| Unchanged | 8.7 / 30; 67; 1,267, 466 | 14.1 / 44; 74; 963, 345 |
| A: a read that misses the page cache gives up its slot | 9.0 / 33; 69; 1,272, 448 | 14.6 / 43; 74; 937, 326 |
| B: a task passes on half of its gets after a slow one | 9.1 / 30; 71; 1,257, 444 | 14.7 / 47; 74; 928, 323 |
| C: A and B, with 32 tasks | 8.8 / 32; 69; 1,277, 461 | 14.6 / 47; 74; 916, 326 |
| C with rounds of 1 ms | 8.4 / 29; 65; 1,285, 395 | 14.8 / 47; 74; 1,069, 255 |
| C with rounds of 3 ms | 11.5 / 26; 60; 719, 282 | 15.6 / 44; 72; 651, 212 |
| C with the kernel's default time slice | 8.8 / 30; 70; 1,295, 456 | 15.0 / 46; 75; 949, 313 |
| C with one scheduler slot | 17.2 / 64; 62; 956, 345 | 30.0 / 80; 68; 787, 231 |

The quartiles of a cell's p99 lie about 3 ms to each side. On one shared machine, whose disk is faster, A to C also differed by less than the noise.

## What it shows

- **The guess was wrong at these rates.** The wait for the pool is a wait for a core. C is the commit "Let the gets of one task wait for the disk at once", and "Remove the concurrent disk reads of gets" removes it. It might help on a disk that takes several milliseconds, which was not measured.
- **The machine's CPU time is no measure of its room.** Twice the load took 7 points more, because batches grow by themselves. The node's own share went from 34 to 36%, and the rest is the network's tunnel.
- **Rounds of 3 ms save 43% of the frames and 13% of the p99, and add a third to the median.** They gain nothing at the higher rate, and would break the read limit of 10 ms on a real network, so they were not built.
- The p99 stays at three to five times the baseline's. A read needs a second exchange for its confirmation, and the node's work takes the idle time in which the baseline's packets pass the tunnel.
