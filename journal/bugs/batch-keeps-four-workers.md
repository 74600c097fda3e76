# A batch that started without spare goroutines timed out on a healthy cluster

**Found by** an independent model that tested the limit of goroutines, which caused it.

**Symptom.** Of 64 HTTP clients' multi-gets of 1,000 keys, 3% got `unavailable` after 5 s on a node with `--memory 512MiB`.

**Cause.** A batch asked for goroutines once. With only its own four, it ran 250 rounds, each behind thousands of requests of later batches.

**Fix.** The batch asks again after each request of its first goroutine, until it has as many as it can use.

**Test.** `TestBatchTakesGoroutinesThatAreReleasedAfterItsStart`. The original load had no timeout in 2,797 batches, and a maximum of 1.2 s.

**Cost.** None measured.
