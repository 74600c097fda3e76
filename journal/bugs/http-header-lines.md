# Short HTTP headers took twice the memory target

Found by an independent model that tested the limits of a secured node. 900 connections each sent 24,576 headers.

**Cause.** Only the bytes were limited, and the decoded map is many times larger.

**Fix.** A connection is not read further once an incomplete request has over 200 lines. The script that showed the bug now ends with a write error, because the node closes its connection.

**Test.** `TestHeaderLinesAreLimitedForEachRequest`, and `TestIncompleteHTTPHeadersStayWithinMemory` on a real node.

**Cost.** A request with over 200 headers can be refused.
