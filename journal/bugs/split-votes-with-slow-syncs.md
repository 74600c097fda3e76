# With slow syncs, a voter campaigned against the candidate that it had just supported

**Found by** `TestElectionsAllowForSlowSyncs`, which exceeded its 180 elections in 11 of 300 seeds, so that any change of the code could fail it.

**Cause.** A member that granted a pre-vote or a vote postponed its own campaign by 200 ms and two round trips. The candidate first syncs its term, which can take longer. The two then split the votes.

**Fix.** The postponement includes four syncs, as the candidate's own backoff does. Over 60 seeds the median is 84 elections and the maximum 129; the median was 118.

**Cost.** If the supported candidate fails, the next campaign starts four syncs later.
