# A transaction's read of its own write had no expiry

An independent model found this in all three clients. A helper that updates a value passes on the expiry that it has read. Called twice in one transaction, it made the key permanent.
The result for a buffered write was built from its value alone.

Gets and scans now return the buffered `expires_at`. A TTL has no timestamp before the commit, so it counts from the read timestamp. If the transaction has none yet, it reads the key once to get one.
The client's clock would save that read, but nothing bounds its error.

All three clients' scans omit the writes that are made during their iteration, which only Go documented. That stays, as in an SQL cursor: otherwise a function that moves keys forward would never end.

Tests: `TestTransactionReadsTheExpiryOfItsOwnWrite`, and `TransactionExpiry` in the suite of the other clients.
