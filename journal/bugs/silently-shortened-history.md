# A history did not say that cleanup had shortened it

Found by an independent model.

**Symptom.** A history with one version looked the same for a key that was written once, and for one whose hundred older versions had been collected. A deleted key's history became empty, like that of a key that never existed.

**Fix.** Each page has `complete_since`: the lower of the read timestamp and the watermark at which the replica cut that page. The history holds the value at that timestamp and every later version.

| Rejected option | Reason |
| --- | --- |
| A flag "truncated" | The replica cannot know whether a sweep has removed anything. The flag would also depend on the sweep's progress, which no answer may (G5) |
| Let the caller read the watermark | It can rise between the two calls, and a follower has its own |
| The watermark alone | A read at an exact snapshot is below it, and shows one version |

The watermark can rise between pages, which ends the history early, so the highest value counts. The CLI computes that.
A replica of cluster version 3 sends no value. The client then reports the read timestamp, which claims nothing, instead of 0, which would claim everything.

**Test.** `TestHistoryStatesFromWhichTimestampItIsComplete`.
