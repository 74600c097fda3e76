# A node recreated an incomplete engine or log

**Found** by two independent models, which tested storage and restarts.

**Symptom.** Without the empty file `engine/marker.manifest.*`, as after a copy that skips empty files, a node started, passed `/readyz` and deleted all of its data files.
With `log/` emptied but for `OWNER`, a cluster served about 4,600 of 8,000 acknowledged keys.

**Cause.** The `OWNER` files were the only check. Both stores then opened in a mode that creates what it does not find, and Pebble removes the files that a new manifest does not list.

**Fix.** Both stores are created once, in the staging directories. Every later start opens Pebble read-only first, and checks the format key and the sizes of the blob files. The log must have its manifest.

**Test.** `TestIncompleteStorageIsRefusedAndKept` removes five sets of files in turn, and reads every key once they are back.

**Cost.** A start reads Pebble's manifest twice. A node of an earlier build that crashed between creating its directories and first opening its log holds no write, and must be emptied.

Value files have [a check of their own](missing-value-file.md).
