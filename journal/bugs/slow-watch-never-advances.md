# A watch on a slow link, or with a slow reader, never advanced

An independent model found both on real processes.

## Pages on a slow link

At 5 Mbit/s, a Go watch delivered 2,086 of 12,000 keys, and then downloaded 56 MB without an event. Each poll had 5 s, and a late page was discarded but still transferred, so its repeat was late too.

Polls now use the idle timeout of the bulk commands, which keeps an overdue call until a ping shows that the node has nothing more to send. The same case takes 20 s and 12 MB.
They report no progress to it, so one shard's pages do not extend the poll of another that is down. A hold's renewal waits behind the same pages, and now has up to a quarter of the hold.

Test: `TestWatchReceivesAPageThatOutlastsTheTimeoutOfItsPoll`.

## A slow reader of a stream

An HTTP consumer of 50 events a second was disconnected after 60 s, and found no cursor among the 17,500 buffered puts, so each stream began with the first key.

- Resolved events were spaced by time, and the buffers fill within one interval. A node's stream now also has one after each result that completes 64 KiB, or eight times a longer cursor. Go's iterator has no buffer, and the command syncs for each cursor, so they are unchanged.
- Linux wakes a writer only once a third of its send buffer is free, so a reader below 22 KB/s counted as stalled. A watch's connection now sets `TCP_NOTSENT_LOWAT`, and the write deadline is for each 16 KiB, not for a whole value.

Dropping the limit on stalls was rejected, because it frees the memory of a consumer that has stopped. A proxy or a gRPC window can still hide a slow reader, which is then disconnected, and continues from a later cursor.

Tests: `TestBacklogOfAStreamHasACursorAfterEachPage` and `TestLimitedConnectionQueuesLittleForAStalledReader`.
