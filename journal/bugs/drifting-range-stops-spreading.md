# A drifting range can stop spreading (open)

**Found** when the controller's new poll changed the simulator's schedules.

**Symptom.** After 10 s, the first three of six nodes lead 19 to 40% of the range's puts in half of 24 seeds, and 62 to 91% in the others. Commit `4d6a9338` misses the test's limit of 75% with 8 of 24 seeds. The test's three seeds passed by chance.

**Cause, from one trace.** Placement paused for 7 s while no node counted as busy, although one shard had half of the requests.

Simulated nodes use no CPU time, so only their slow syncs make them busy. By reading, that ends once five of the six lead writes, because the latency limit is relative to the fastest quarter.

**Failed attempts.**

- Keeping a shard's load parts for 10 s after its split changed none of the five failing seeds.
- When the nodes report CPU time for their writes, the range keeps spreading, and one of 20 seeds misses the limit, with 77%, instead of four with up to 91%.
  The shard at the range's front is then too hot to move whole, and needs about 5 s of samples before it can split at the test's low rate.
- With [a forecast](../decisions/fleet-placement.md#designs-that-lost) as well, the worst seed had 68%. That design lost elsewhere.

**Test.** `TestDriftingRangeSpreadsWithinTenSeconds` requires the limit of the mean of 20 seeds. The limit for each seed is expected to fail.
