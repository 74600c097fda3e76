# About 55 MiB of a deleted tenant remained beside light writes

Found by an independent model that tested disk space.

**Symptom.** A tenant with 160 or 400 MiB of 800-byte values was deleted beside 60 puts a second. After 70 to 80 s each node still had 55 to 57 MiB of blob files.

**Cause.** A purge is a range deletion, and Pebble drops only the tables that it covers wholly. The node was not idle, so nothing compacted the table that the tenant shared with another.

**Fix.** Once purged tenants had a quarter of the space of Pebble's files, a busy node compacts their key ranges once. That deletes no key, and checks the free space as other compactions do.
In one run of each size, at most 1 MiB remained after 10 and 15 s.

**Test.** `TestPurgedTenantReturnsItsSpaceBesideLightWrites` fails without the fix.

**Cost.** A flush, and a rewrite of the tables that overlap those ranges.

## A smaller tenant, and a restart

A tenant with a seventh of the data kept its space for two reasons. Its ranges were not compacted, and a busy node rewrites blob files only above a quarter of garbage.
The list of purged ranges was also only in memory.

**Fix.** A purge has the idle node's threshold of a tenth, whatever the writes. The blob files keep that threshold until their garbage is back at its size before the compaction,
so later overwrites cause no further rewrites. After a start, the bytes under the tables' range deletions count as purged, which needs no stored record.

Compacting after every purge was rejected on paper: each small tenant would cost a flush, and a rewrite of a table in each level.

**Tests.** `TestSmallPurgedTenantReturnsItsSpaceBesideLightWrites` and `TestPurgedTenantReturnsItsSpaceAfterARestartBesideLightWrites` fail without the fix.

**Cost.** A busy node that starts with a tenth of its data under range deletions compacts all keys once.

**Limits.** Below a tenth, the remainder is ordinary garbage. So is one whose compaction lacks space, or whose node restarts between the compaction and the rewrites,
and so are values in value files, which have the cleaner's thresholds.
