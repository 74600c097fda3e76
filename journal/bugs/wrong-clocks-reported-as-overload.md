# Two wrong clocks were reported as overload

**Found** in the [fleet's runs](../measurements/fleet-peak.md).

**Cause.** A shard with two wrong clocks holds its requests until their deadline. They filled the node's queue, which then refused further ones with `overloaded`.

**Fix.** Such a refusal is `clock_skew` if the request's shard has a live majority, but none with verified clocks.

**Test.** `TestTwoWrongClocksAreNotReportedAsOverload`.

**Cost.** Clients repeat that code until their timeout, as they do for an admitted request. Other shards of the node can still be refused with `overloaded` meanwhile.
