# Loading at a rate that grows with the nodes

**Problem.** Import and restore ran at 120 to 150 MB/s on three nodes and on six, and at 33 MB/s over a round trip of 30 ms. A new tenant is one shard, sorted input keeps only the last shard busy
after each split, and 2,048 single puts were in flight, at 18 to 40 µs of the command's CPU each.

## Spreading

A load lists *sections* of its input with their first keys and costs, cuts them into two parts for each node, splits there, and waits until the controller has stopped moving the empty shards. It then takes a section from each part in turn.
`bulk.Job.Spread` needs only that list, so another source can use it. The planner did not change: it already moved the empty halves of a requested split.

| Question | Options |
| --- | --- |
| How many shards | One for each 512 MiB would leave most of them cold, and they would merge before their turn (reasoned). A few parts all stay busy, and split by size where they are |
| A restore's sections | The verification already reads every page, so it notes their offsets. The sum of a section's CRCs replaces the second SHA-256 |
| An import's sections | Decoding the file twice would double the command's largest cost. The first pass reads only each line's key and markers, in about 0.5 s for 1.3 GB. The second pass checks that the keys ascend as the first believed |
| Unsorted files, and pipes | The order of one key's writes matters, so they keep hashed queues, now 128 with a batch each. An unsorted file is still split, at the first keys of its sections |
| Small loads | The splits and moves take 5 to 7 s, which cancels the gain at 1 GB. A smaller load only splits |

## Batches

| Option | Result |
| --- | --- |
| An atomic batch without a key group (reasoned) | Its retry record has one key, so after a split the other half could apply a retry again |
| Independent writes that share a request ID (chosen) | Each version has the ID already, so no retry record is written. A restore used to store one for every key |

A shard takes the writes within its span and says how many. If an earlier attempt is unresolved, the router sends the rest as a retry too; the safeguard `bulk-write-remainder` shows the lost update otherwise.
The client first asks whether cluster version 4 is active. Trying the operation and falling back would turn a lost connection during a rolling upgrade into `outcome_unknown`.

A batch can take a rate limit into a deficit, so it is at most as long as the writes admitted since the last refusal. **A mistake:** the loader first cut its batches by that length, which starts at 1, and so began with 100,000 single writes.
The command took 15.9 s of CPU for a million small records, and 4.2 to 4.6 s once it cut full batches and divided them only when sending.

## Measurements

Each node had one core, and the command six, with data on tmpfs. **Other work used the same cores, at a load average of 30 to 110**, so CPU times are the better evidence. "30 ms" is between nodes, with 15 ms to the command.
"Before" already had a proposal window that follows the round trip. Each cell lists all runs. The small values alternated; the large ones were run before and after in separate series.

| Restore of 150,000 values of 6.5 KiB (1.0 GB) | Elapsed, s | Of that, writing | CPU of the busiest node, s |
| --- | --- | --- | --- |
| Before, 6 nodes | 11.8, 17.9, 25.6 | Nearly all | 9.0, 7.0, 10.0 |
| 3 nodes | 11.8, 11.0, 9.9 | 8.8, 8.3, 7.1 | 6.9, 8.1, 6.8 |
| 6 nodes | 10.8, 10.9, 10.7 | 4.8, 4.9, 4.9 | 4.9, 4.7, 5.1 |
| 12 nodes | 10.5, 9.6, 10.1 | 4.0, 2.9, 3.7 | 3.3, 3.1, 3.4 |
| Before, 6 nodes, 30 ms | 22.1, 16.9, 17.0 | Nearly all | 8.6, 9.8, 8.5 |
| 6 nodes, 30 ms | 15.6, 13.5, 14.7 | 7.8, 5.9, 7.0 | 7.9, 5.5, 7.1 |

An earlier series with the mistake above, at the highest load, took 9 to 26 s and showed no order by the number of nodes.

| A million values of 64 bytes, 6 nodes | Elapsed, s | Of that, spreading | CPU of all nodes, s | CPU of the command, s |
| --- | --- | --- | --- | --- |
| Import, before | 17.5, 36.9 | | 32, 35 | 17.6, 17.0 |
| Import | 8.6, 10.6 | 5.0, 5.2 | 11, 14 | 4.6, 4.2 |
| Restore at 30 ms, before | 41.4, 41.7, 48.3 | | 102, 105, 89 | 23.0, 21.7, 19.2 |
| Restore at 30 ms | 17.3, 14.8, 18.2 | 6.8, 6.3, 7.7 | 23, 22, 21 | 2.6, 2.7, 2.2 |

The batches account for the sums of CPU, and the spreading for the busiest node's share.

## What remains

- Writing goes from about 125 MB/s on 3 nodes to 205 on 6 and 290 on 12, which is less than linear. The controller balances the counts of all shards, so the fullest node got up to 1.5 times the mean.
- The command needs 5 to 6 s of CPU for each GB, and all data passes through its link. Hundreds of nodes need each leader to read the backup itself.
- A restore looks for an earlier attempt of every key, because another command may have run. Its busiest node took twice the CPU of an import's.
