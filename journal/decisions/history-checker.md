# Checking a history by its timestamps

## Problem

A three-minute run records millions of operations, and the busiest keys take a large share. The promises are about
timestamps, scans, cleanup and tenants as well as about single registers, and a timed-out write may take effect at any later time.

## Options

Measured on a shared AMD EPYC virtual machine, one run each, on synthetic histories of one key with about 4 calls in flight.

| Operations | Version lists from timestamps | The same plus Porcupine |
| --- | --- | --- |
| 10,000 | 6 ms | 55 ms |
| 100,000 | 42 ms | 1,713 ms |

1. **Search for a linearization (Porcupine).** It trusts nothing that the store says, but it grew 31 times for 10 times the
   operations, and it says nothing about reads at a timestamp, scans or order across keys.
2. **Build each key's version list from the acknowledged timestamps,** and check each read by binary search. A store could
   pass that with consistent but false timestamps, so separate checks tie them to real time: order on each shard, current reads
   against completed writes, and the clock bound.

Option 2 is the checker. Option 1 stays behind `--linearizability` as an independent check of it.

A wrong guess: we expected a few unknown outcomes to make Porcupine unusable. With 5% of the writes unknown, 10,000 operations
still took 33 ms, and a real `parcel` history of 2.06 million operations took 6.7 s with it on 4 cores. In our tests the search
exploded only when it had to refute a history: 60 unknown puts and one impossible read are the test of its timeout.

Both conclusions failed once a history had outages: see [chaos.md](chaos.md), which also covers splits and merges.

## Unknown outcomes

- A put is identified by its value's digest. It joins the version list at the timestamp where a read first shows it, and every other read must then agree.
- A delete has no value. Excusing every absent read on a key that has an unknown delete would hide lost writes for the rest of the run. So each
  unexplained absence must be matched to its own unknown delete, by timestamp, real time and condition. That is a small bipartite matching.
- Gets, scan pages, history pages and satisfied conditions all reduce to one claim, "the newest version at or below T is V", so this logic exists once.

## Evidence that it works

| Test | Result |
| --- | --- |
| 500 random histories of a correct store, 30% of the writes unknown | No false violation; Porcupine agrees |
| 6 nodes, 64 shards, 180 s, 11 kills, clocks from -300 to +300 ms | 2.06 million operations pass, checked in 4.7 s |
| That history with 20 successful gets changed to "absent" | 20 violations |
| The same cluster shape with kills, pauses and a 150 ms timeout | 540,000 operations with 8,353 unknown outcomes pass |
| 20 million synthetic operations from a 928 MB file, 4 cores | 18.5 s, 5.0 GB |

The 180 s run had no unknown outcome at all, because the client retried through every kill within its 5 s timeout. A run
that is meant to test unknown outcomes needs a short `--timeout`.

The foreground never reads near the watermark, so by itself it says little about cleanup. The audits in `parcel` exist for that, and a read counts
as a `cleanup` check only if an observed watermark had passed its version, or the creation of its re-created tenant.
