# A Raft snapshot has a window of chunks in flight

**Problem.** A copy had one chunk of 1 MiB in flight. Its call takes two round trips, because the server's stream window is 64 KiB until the handler reads.
The sender also waited for its worker before each chunk, and exported, sent and staged in turn. Through a proxy with a round trip of 24 ms, an idle node sent 17 MiB/s.

**Choice.** The sender exports the next chunk while earlier calls are in flight, and the receiver stages them in order. Each answer grants a window, so a node of the previous release gets one part at a time.
