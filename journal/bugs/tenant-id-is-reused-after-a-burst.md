# After a burst of creations and a rollback, a tenant ID was issued again

Found by an independent model. After 15 s at 3,500 creations a second and a rollback of all disks, the next tenant had the ID of an undone one, in 2 of 2 runs.

**Cause.** A restart raises the counters to a floor that rises by one each millisecond, but nothing kept them below it afterwards.

**Fix.** A batch that issues an ID above the present floor waits for that floor before its commit. Refusing such a creation would have broken bulk loads, and a faster floor would exhaust the 40 bits.

**Test.** `TestIDsOfABurstAreNotIssuedAgain`.

**Cost.** Since the last restart, tenants and snapshots each average at most 1,000 creations a second. A burst beyond that delays the catalog's other changes by up to 1 s. A cluster that has never restarted is not limited.
