# Two floods do not get equal throughput

**Found** by an independent model that tested the promises on real processes. `457dfda` has it too.

**Symptom.** On one shard, a tenant with 8,000 open puts got 2 to 6 times the throughput of one with 2,000. A light third tenant was never refused.

**Cause**, from the code. `fairQueue.adjustWindow` limits the window only while light tenants are slow, so two floods alone are never queued.
`Store.admit` sheds before the queue, and refuses both floods alike. One run with a light tenant and no refusal was unequal too (200 and 1,400 calls: 8,533 and 43,698 puts a second), which is unexplained.

**Open.** A fix changes when load control delays requests, and needs new measurements of overload. None was tried.

**Test.** `TestTwoFloodsAloneGetEqualThroughput` is expected to fail: four times the calls get four times the throughput. It covers the queue, not the shedding.
