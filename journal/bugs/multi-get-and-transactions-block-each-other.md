# A current multi-get and transactions across shards blocked each other

Found by an independent model: beside 900 transfers a second, 4 of 8 multi-gets of 40 keys failed after 5 s. None does now.

**Cause.** A write hold delayed every prepare, also that of an attempt with a lock for which the reader was waiting. Both waited until the hold expired.

**Fix.** If its check has met locks, the reader first places holds that let the attempts with locks finish, and waits for those. It then renews the holds for all prepares, and takes its timestamp.
One round would not do, by reading: the attempts that it lets finish commit above its timestamp, and fail the check. Holds that always exempt later prepares would let transactions whose first lock is on another key starve the reader.

**Test.** `TestCurrentReadsAndTransactionsAcrossShardsProgress`.

**Cost.** One more round in a repeat beside locks.
