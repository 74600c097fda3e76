# Thousands of concurrent large gets got no result

An independent model saw erratic throughput. It repeats with 2,000 callers that get one value from a one-core node with `--memory 1GiB`.

**Cause.** A node learned a value's size by copying it. If the response had no memory, it discarded the copy, waited, and read again. The discarded copies took the core, so the admitted reads missed their timeouts.
A read that was refused behind a standing queue was not marked as shed either, so its caller repeated it at once.

**Fix.** While a connection has reads of a tenant that wait for memory, its further gets first return only the length of a value above 64 KiB, as those of HTTP and gRPC already did. Every read that finds no memory is shed.

| Successful gets in 6 s, two runs on a busy machine | `4d6a9338` | `7824e6b9` | Fixed |
| --- | --- | --- | --- |
| 4 MB | 140; 362 | 0; 0 | 533; 474 |
| 1 MB | 2,536; 2,546 | 947; 1,324 | 2,724; 2,862 |

An independent model found that the reservation lacked the 10 bytes of an expiry, so 50 of 50 gets of a value with a TTL waited twice and were refused. It now has 64 more, and all succeed.

**Tests.** `TestGetBehindAWaitingReadCopiesItsValueOnlyOnce` and `TestRepeatOfABoundedGetFitsItsReservation`.

**Cost.** During a shortage, a large get is executed twice even if its memory has just become free. The gets that arrive before the first one waits still copy their values twice.
