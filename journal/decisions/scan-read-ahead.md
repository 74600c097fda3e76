# One reader's scan

## Problem

One reader scanned at 2.04 times etcd's speed, for a goal of 2, and the [new pacing](../measurements/one-core-throughput.md#one-quantum-for-all-background-work) was suspected of costing 10%.
That guess was wrong: without any call of `Pace`, eight cached passes had a median of 397 MB/s, against 391.

A profile at 270 MB/s showed that a page of 1,000 values took these steps one after another:

| Step | ms a page |
| --- | --- |
| The engine: blob blocks 36%, allocating and copying items 30%, stepping 20% | 1.6 |
| Encoding and the socket write | 0.75 |
| The client's socket read | 0.4 |
| Decoding, with a copy of each key and value | 0.6 |
| Converting the page, and the caller's loop | 0.3 |

## Attempts

Four alternating rounds of the Driftproof half of `scan --cores-per-node 3`, on a busy machine with the data on tmpfs. Each figure is the median of three passes.

| Variant | MB/s | Median |
| --- | --- | --- |
| As it was | 354, 306, 303, 331 | 319 |
| The next page is fetched during the caller's loop | 411, 288, 321, 316 | 319 |
| **And items are copied in that loop, not while decoding** (`0df729e`) | 323, 382, 394, 343 | 363 |

The ranges overlap, and the last row won three rounds of four. Read-ahead alone gains nothing here, because this caller does nearly nothing with an item.
It begins with the second page, so a caller that stops within the first costs no extra request. The copy stays, or one retained key would pin 1 MiB.

## Result

Three runs of `scan` on an otherwise idle machine: 325, 459 and 420 MB/s beside etcd's 171, 185 and 182, so ratios of 1.90, 2.48 and 2.31.
The first pass, which fills the block cache, ran at only 177 to 204 MB/s, beside 144 to 164.

The engine alone takes 1.3 ms of a page's 2.5, which would allow about 790 MB/s. Reaching that needs two pages in flight, but a page's first key is known only from the page before it.
Neither a prefetch on the server nor a hint of the next boundary was built.
