# The plan of a restore grew with the backup

Found by an independent model. `restore --verify-only` of an empty tenant took nodes with `--memory 256MiB` to 472 to 561 MiB. A day's generation of 4,000 shards lists 37 million sections.

**Cause.** The controller kept every section of the generation, and selected the tenant's afterwards.

**Fix.** A list of sections stays in memory only within an eighth of `--memory`. A larger one reads the manifests again for each pass. One pass samples the tasks' boundaries by cost, and one sums the costs between them, so the tasks do not depend on the memory.
They then run in batches whose sections fit, with one pass for each. The same verification now peaks at 263 to 269 MiB.

Batches of adjacent keys would need fewer passes, but would load few nodes at a time. Sorting the sections into a local file would need one pass, and gigabytes of a disk that the restore is filling. Neither was built.

**Test.** `TestPlanAboveItsMemoryHasTheSameTasks`, `TestVerificationOfALargePlanVisitsEachSectionOnce`, `TestBoundariesOfLongKeysAreSampled` and `BenchmarkPlanOfADay`. The simulation's nodes have 16 KiB for a plan.

**Cost.** The passes, for a plan that does not fit. The benchmark has 2 TB in 4,000 shards, each of which changes in each of 8,640 rounds. With the share of `--memory 4GiB`, in one run on three shared cores, the live heap peaked at 438 MiB.
Its 16,551 tasks took 140 s to plan, and loading the first of about 152 batches took 29 s. By calculation all batches take 74 minutes, or 9 with 32 GiB. The progress of such a verification starts again with each batch.
