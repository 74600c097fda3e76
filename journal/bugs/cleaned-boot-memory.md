# Cleaning `/dev/shm` ended every node at the next merge

**Found** by an independent model that tested restarts.

**Symptom.** After the directory of the boot memory was removed, as systemd-logind does at a logout, all three nodes exited with status 1 at the next merge.

**Cause.** A merge rewrites the record. The directory was created only at the start, and any failure to write was fatal.

**Fix.** Each rewrite creates and checks the directory. If it still fails, as in a full `/dev/shm`, the node removes the record, logs a warning and continues.
Only a record that can be neither replaced nor removed is fatal, because an outdated one would prove an old disk current.

**Tests.** `TestSaveRecreatesARemovedDirectory` and `TestFailedSaveLeavesNoOutdatedRecord`.

**Cost.** None.
