# `export-changes` replaced a file that a consumer had read

**Found** by an independent model. Without `yesterday.json`, a second run exited with 0 and replaced `changes-since-0.jsonl`, so a consumer of the first version missed the deletes. A state that was one run old had the same effect.

**Cause.** A lost state looked like a run that had failed between its file and its state.

**Fix.** A run marks the state as pending before it writes its file, and only a pending state permits a replacement.

**Test.** `TestExportChangesReplacesOnlyTheFileOfAFailedRun`.

**Cost.** One more sync in each run. If the previous release failed between its file and its state, delete that file before the next run.
