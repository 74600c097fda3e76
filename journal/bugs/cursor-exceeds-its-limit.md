# A watch wrote cursors that no request accepts

An independent model split a tenant into 220 shards at keys of 4,000 bytes. The watch replaced its cursor file by one of 1.18 MB, and could not start again, because only the decoder had the limit of 1 MiB.

A watch or scan now fails with `too_large` before it gives out such a cursor, so the previous one stays. The cost is that a consumer which ignores its cursors fails too.
A split by size now cuts its key to 64 bytes, or to the least length that separates its neighbours, so long keys give long bounds only if they share a long prefix. Splits by load and by hand keep whole keys.
Always taking the shortest separator was tried. It moved ordinary bounds off the prefixes of key groups, for no gain.

Omitting the bounds' common prefixes from a cursor was rejected by reasoning: a request of 1 MiB could then decode to 300 MB.

Tests: `TestNoCursorExceedsTheLimitOfARequest` and `TestLongSplitKeyIsCut`.
