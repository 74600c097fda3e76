# After a crash, the log's replay filled the disk

**Found by** an independent model, on real processes.

**Symptom.** A node with 304 MiB free on a volume of 1 GiB was killed during a load of large values. Its start wrote until `no space left on device`, and later starts failed too.

**Cause.** Up to 512 MiB of values wait for a flush of their pointers. The log offered only new segments to the engine, so the replay copied each of those values into Pebble.

**Fix.** The log offers its recovered segments too. The replay points to every large, incompressible value in them, whatever the share of such values is, since a new process has no history of that share.
A recovered segment gets a second link, and is never recycled. The cleaner retires the first link, which is usually empty.

**Options.** Reusing the earlier link was rejected on paper: in a copy of the directory it is a separate file, which lacks the frames that were appended later. Reserving the unflushed values would have cost up to 512 MiB of each volume.

**Tests.** `TestReplayCopiesNoLargeValue`, `TestSegmentWithTwoLinksIsNotRecycled`. On the real volume the start now leaves 304 MiB free.

**Cost.** After a crash, the size of the value files counts the replayed segments twice until the cleaner has run.
