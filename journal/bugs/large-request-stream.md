# Large puts blocked all requests between two nodes

Found by an independent model that tested the limits of a secured node. Small gets took 5 s, and a healthy node was reported down.

**Cause.** A stream is not read while a large request waits for memory.

**Fix.** Requests with over 128 KiB of data use a second stream.

**Test.** `TestSmallCallDoesNotWaitBehindLargeOnesThatWaitForMemory`.

**Cost.** A second connection to each node that gets large requests.
