# A node started without one of its value files

**Found** by the [audit of deletions](../reviews/deletion-audit.md).

**Symptom.** A node whose `engine/` lacked a `.vlog` or `.vpack` file started and counted as a full replica, until a read of that file ended it.

**Cause.** Only the pointers in Pebble said which files are needed, and no start read them.

**Fix.** `engine/VALUE_FILES` lists the files with their sizes. It is saved with each record of Pebble's manifest, and before the cleaner deletes a file.
If a listed file is missing or has another size, or there is no valid list, the start checks every pointer while Pebble is still read-only.
Only a pointer without its bytes refuses the start, so a list that a crash or an earlier build has outdated does no harm.

**Tests.** `TestOpenRefusesAMissingValueFile`, `TestOpenChecksPointersWithoutACurrentInventory`, `TestOpenAcceptsAPowerLossAtEveryFileOperation`.

**Cost.** One more sync when the set of files has changed. One scan of the keys at the first start after an upgrade, and after a crash that has outdated the list.
