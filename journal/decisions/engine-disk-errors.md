# Disk errors in Pebble's background work

One bad sector made a blob file rewrite retry without end, leak a file each time and log nothing. A test then injected one error for each
kind of file operation into a flush, a compaction, a rewrite and an import. With Pebble 2.1.7, most errors were
ignored, retried, or turned into an unrelated panic.

| Panic | Cause |
| --- | --- |
| Nil dereference | The blob writer aborts a file after its `Finish` has failed |
| `unknown metadata type` | A checksum mismatch in a rewrite. Also any read of a blob file that is missing or has a damaged footer |
| `Release called on a BufferPool with in-use buffers` | A rewrite returns an error after it has read a block |
| `element has outstanding references`, `evicting in-use file` | A failed rewrite keeps a reference to its input |

| Option | Result |
| --- | --- |
| Handle each callback | Some errors reach only the log or nothing, and the panics come before the callbacks |
| Patch Pebble | A fork to maintain; 2.1.7 is the newest release |
| Report errors in the file system layer, hide those of blob files, and refuse later manifest writes | Built first. It avoids the first two panics, but the rewrite still has to return |
| Report errors in the file system layer, and never return to the background goroutine (chosen) | No retry, no panic, and no manifest names an incomplete file |

A goroutine is suspended only where it holds no lock: in creating an output, in writing a blob file, and in a rewrite's read of a block.
`Close` then leaves Pebble open, and the process exits. The next start removes the one incomplete file.

A manifest is written under a lock that requests need, so a failure there still ends in a panic, which names the file and the error.

Checksums of blob blocks are verified twice while a rewrite runs, and once otherwise.
