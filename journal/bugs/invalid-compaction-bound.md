# A compaction's end was no valid key

**Found by** a model that ran the black-box test with the race detector. A node panicked with `driftproof.mvcc: Compare(e..., s)=-1, expected 1`. No release had the bug.

**Cause.** `compactPartitions` made its end inclusive by cutting off the last byte, which is the length of the key's suffix. The comparer then split the key wrongly.
With the race detector, one in twenty Pebble instances checks that each comparison agrees with the split. Other builds compare the bytes only, and had the intended order.

**Fix.** `makeInclusiveEnd` returns a valid key just below the end.

**Test.** `TestInclusiveEndIsAValidKeyAboveAllLowerKeys` fails without the fix. With that check patched into every comparison, `TestFullDiskCompactsASmallShareOfGarbage` panicked before the fix,
and no test of `internal/mvcc` does after it.

**Cost.** None.
