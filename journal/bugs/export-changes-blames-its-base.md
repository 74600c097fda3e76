# `export-changes` asked for a new directory although its base was readable

Found by an independent model, also in `4d6a9338`. The command was paused for longer than its own snapshot and the retention. An operator who followed its advice would end a valid chain, and miss the deletes since the last run.

**Cause.** Every `below_watermark` was attributed to the last run's timestamp.

**Fix.** The command asks whether that timestamp is readable, and otherwise says to repeat it.

**Test.** `TestNewDirectoryIsAdvisedOnlyIfTheBaseIsLost`.
