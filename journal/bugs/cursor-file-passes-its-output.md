# A cursor file got ahead of the output that it covers

An independent model found both cases on real processes, for `watch` and for `scan`. Each lost 200 of 200 changes.

- With `>> FILE`, the cursor was synced and the output was not, so a power loss kept only the cursor.
- With a pipe, a successful write counted as delivery, although the reader could die with 64 KiB unread.

The commands now advance a cursor file only past output that they have made durable. They sync a regular file first, which adds one sync to the two of each save.
A pipe's reader has to save the cursor itself: `watch -o json` prints it, and `scan --next-cursor-file` writes it to a file that the reader renames. Other uses of a pipe are refused.
A new watch on a pipe still saves its first cursor, so a reader that saves none gets repeats and no gap.

Waiting until the pipe is empty was rejected by reasoning: a reader can die after its read. A scan that silently keeps its cursor was too, because a repeated full scan shows no deletes.

Tests: `TestWatchSavesACursorOnlyAfterItsOutputIsDurable` and `TestCursorFileDoesNotPassTheReaderOfAPipe`.
