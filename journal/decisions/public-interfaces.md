# The HTTP, gRPC and command-line layers

## Problem

Three interfaces must offer the same operations, accept any bytes as a key, and refuse bad input without changing
anything. They are not the main data path, which is the Go client, but they should add little to its cost.

## Structure

| Option | Outcome |
| --- | --- |
| HTTP translates to the gRPC messages, and one service does the work | The first plan, dropped before it was built. Package `kv` already holds all shared logic, so this would only have converted every page twice |
| `http.ServeMux` | Not usable: it redirects paths that contain `.`, `..` or `//`, which are legal in keys and tenant names |
| Both protocols call `kv` directly, and HTTP has a route table with a 25-line matcher | Chosen. The table also lists each route's parameters, conditional headers and body limit, so refusing unknown input is written once |

Four details were not obvious:

- `URL.EscapedPath` discards the raw path if the client left a byte such as `|` unescaped, and `%2F` then becomes a
  separator. The matcher reads `RawPath` first.
- A client that writes its whole body before it reads cannot see an early 413 if the server closes the connection. The
  server answers at once and then discards up to 256 MiB for up to 5 s.
- A size limit does not bound memory. An empty batch element takes 2 bytes in protobuf and over 100 when decoded, so
  one 64 MiB request could take more than 3 GB (computed). Both protocols count the elements before or while decoding.
- A gRPC operation that runs to the client's deadline yields only the client's own `DEADLINE_EXCEEDED`, which does not
  say whether a write was applied. The operation ends a tenth early, at most 100 ms.

## Cost of each interface

`go test ./test/conformance -run XXX -bench . -benchtime 300ms -count 3`, with one caller and three nodes together on
4 cores of a shared 32-core EPYC machine whose load average was 18 to 27. Only the ratios mean anything. gRPC and HTTP
go to a node that does not lead the shard. Milliseconds, median (worst), after the changes below:

| Operation | Go client | gRPC | HTTP | CLI |
| --- | --- | --- | --- | --- |
| Put 1 KiB | 2.3 (2.9) | 4.3 (4.5) | 3.9 (4.3) | 32 (33) |
| Get 1 KiB | 0.8 (0.8) | 1.8 (1.8) | 1.6 (1.7) | 31 (32) |
| Scan 4,096 x 1 KiB | 32 (33) | 51 (52) | 49 (49) | 121 (128) |
| Put 4 MiB | 84 (86) | 89 (115) | 156 (185; best 81) | 133 (135) |
| Get 4 MiB | 14 (16) | 24 (25) | 18 (20) | 111 (115) |
| Scan 4 x 4 MiB | 47 (49) | 95 (110) | 105 (107) | 353 (391) |

gRPC and HTTP cost about two Go client calls, which is what one extra hop should cost. The expectation that base64 and
JSON would make HTTP scans much slower than gRPC scans was wrong. A small CLI call is half process start (`version`
takes 16 ms), and the rest is connecting and resolving the tenant. The largest avoidable gap was the CLI's scan.

## The CLI's scan

64 MiB of random values to `/dev/null`, variants alternated five times. Milliseconds, median (worst):

| Variant | JSON, 1 KiB | JSON, 4 MiB | Table, 1 KiB | Peak memory, MiB |
| --- | --- | --- | --- | --- |
| Read a page, then print it | 613 (729) | 533 (574) | 2,056 (2,107) | 46 to 101 |
| Print while reading the next page | 418 (819) | 400 (444) | 1,370 (1,425) | 47 to 112 |
| The first, collecting garbage only at 64 MiB | 566 (665) | 482 (550) | 1,344 (1,397) | 85 to 91 |
| The second, collecting garbage only at 64 MiB | 402 (483) | 370 (387) | 1,045 (1,142) | 86 to 92 |
| The second, with `GOGC=400` | 397 (479) | 327 (411) | 1,097 (1,133) | 72 to 183 |

The table format was slower than JSON although it prints a quarter of each value: 256 random bytes become several
hundred characters of escapes, which are also unreadable. Showing 48 bytes of a long value took it from 1,449 (1,533)
to 535 (556), in a second series in which the first variant took 2,062.

The overlap and the shorter preview were kept. The collector settings were not, although the 64 MiB threshold also takes
a 4 MiB `get` from 70 to 40 ms: they gain 4 to 18% on a JSON scan, use up to twice the memory, and users can set them in the environment.
