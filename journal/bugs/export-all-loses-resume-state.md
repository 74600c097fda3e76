# A failed `export-all` could not be resumed

Found by an independent model that tested export and backup. After a second failure on a full volume, or after an outage, the repeat failed with `below_watermark` within the promised hour.

**Cause.** The one-hour snapshots were created only after a failure, and a repeat released them before it wrote its manifest.

**Fix.** The export starts with snapshots of 75 minutes, records them, and renews them every 15. It releases one only after a durable manifest has replaced it.

**Test.** `TestFailedRepeatOfExportStaysResumable`.

**Cost.** A killed export holds its versions for 75 minutes instead of 5. So does each repeat that cannot write its manifest.
