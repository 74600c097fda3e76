# Two rollbacks with the same start timestamp left a mixture of their backups

Found by an independent model, 5 times in about 3,000 pairs of simultaneous commands. Both succeeded.

**Cause.** A snapshot's timestamp is not unique. A rollback ignored a fence at its own start, which its own retry can find, and so also ignored the other's.

**Fix.** A fence names its rollback, and a shard reports the highest fence of any other. It keeps those of two rollbacks for each tenant, so a retry finds what a lost response had.
Another rollback's fence at exactly the first fence now counts too, because that does not end it.
A random offset of the start would only have made the case rarer, and failing on any fence at the start would fail a rollback after each lost response.

**Test.** `TestRollbackYieldsToOneWithTheSameStartTimestamp`.

**Cost.** A field in the request and in the stored fence, both of cluster version 5. Both of two simultaneous rollbacks may fail, before any write.
