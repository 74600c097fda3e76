# Small calls with many items exceeded `--memory`

Found by an independent model, also in `4d6a9338`. One tenant sent 3,500 HTTP transactions of 1,000 items and 50 KB each, which waited for a shard. A node with `--memory 1GiB` reached 1,499 MiB, and refused none. Plain overload gave 1,198 MiB, and gRPC 1,446.

**Cause.** A call of up to 64 KiB was charged 8 KiB over HTTP, and its encoded size over gRPC. Its decoded items took about 280 KiB more, until it ended.

**Fix.** Such a call is charged its body, and 384 bytes for each element. The same run then peaked at 537 MiB. A larger call already has a charge of three times its size.

**Regression.** The first fix charged a gRPC call before its tenant was known, to the owner that all calls without a tenant's token share. An independent model showed that 300 batches of one tenant then got up to 95% of another's calls refused. The charge now moves to the tenant that the request names.
Reading that name after the decoding made each refusal cost a whole batch: 1,500 callers applied 130,000 writes in 8 s, and 412,000 once the name was taken from the first field.

**Tests.** `TestSmallCallsAreChargedForTheirElements`. In `TestExcessBatchIsRefusedBeforeItIsDecoded` a malformed batch of a tenant without memory must get `overloaded`, and got `invalid_argument` without the last fix.

**Cost.** Small calls do not wait for memory. At 1GiB, a tenant's calls of 1,000 items get `overloaded` while about 130 others are in progress on that node.
