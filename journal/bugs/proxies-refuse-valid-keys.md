# Both proxies refused valid keys

Found by an independent model. nginx answered 400 for a key with a zero byte or five `../`, and HAProxy for a scan between bounds of 3,000 bytes.

**Cause.** nginx normalizes every path to match its locations, even one that it forwards unchanged. HAProxy's default buffer holds a head of 16 KiB.

**Fix.** The routes of a key take it as the query parameter `raw_key`, which the Python and Node.js clients use for such keys. HAProxy gets a larger buffer.

**Test.** `TestHeadersAndPathsWorkThroughProxies`, and `KeysForProxies` in the suite of both clients.

**Cost.** Each of HAProxy's buffers takes 137 KiB instead of 16.
