# An `export-all --since` that failed at its start released `--since`

**Found by** an independent model that tested the bulk commands on secured clusters.

**Symptom.** With one data shard unavailable, the command failed and left no snapshot. After the retention, its repeat got `below_watermark` within the promised hour, in 3 of 3 runs.

**Cause.** The command held `--since`, asked every shard for a fresh timestamp, and deleted the first snapshot if that failed. It did the same if it could not read the catalog
or write its first manifest. The check of `--since-checksum`, which visits every key, ran before all this: it did not hold `--at`, and released `--since` after a failure.

**Fix.** The snapshots stay after every failure that a repeat can overcome, and the error names them. If only `--since` is held, `incomplete.json` records that with `--at`, or else with the timestamp 0.
The checksum is checked after the manifest is written. A mismatch removes the manifest and the snapshots only of an export that the same run began.

**Tests.** `TestExportThatFailsAtItsStartHoldsSince` and `TestWrongSinceChecksumAbandonsOnlyANewExport`.

**Cost.** A snapshot that no manifest records stays for 75 minutes, also after a successful repeat. A run that cannot reach the catalog holds nothing, as before.

**Two gaps**, found by an independent model that tested the fix. The manifest and the advice dropped `--at` if only `--since` was held, so the advised repeat exported another timestamp.
Both now keep it, and only an explicit `--at` replaces it. A resumed export with a wrong checksum advised resuming again, and now advises a new directory. The same two tests show both.
