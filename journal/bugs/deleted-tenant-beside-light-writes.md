# About 55 MiB of a deleted tenant remained beside light writes

Found by an independent model that tested disk space.

**Symptom.** A tenant with 160 or 400 MiB of 800-byte values was deleted beside 60 puts a second. After 70 to 80 s each node still had 55 to 57 MiB of blob files.

**Cause.** A purge is a range deletion, and Pebble drops only the tables that it covers wholly. The node was not idle, so nothing compacted the table that the tenant shared with another.

**Fix.** Once purged tenants had a quarter of the space of Pebble's files, a busy node compacts their key ranges once. That deletes no key, and checks the free space as other compactions do.
In one run of each size, at most 1 MiB remained after 10 and 15 s.

**Test.** `TestPurgedTenantReturnsItsSpaceBesideLightWrites` fails without the fix.

**Cost.** A flush, and a rewrite of the tables that overlap those ranges.

**Limits.** A smaller tenant's remainder still waits for idleness, a full disk or Pebble's own compactions. So does one whose compaction lacks space, or whose node restarts between the purge and the compaction.
Marked: `TestSmallPurgedTenantReturnsItsSpaceBesideLightWrites`, `TestPurgedTenantReturnsItsSpaceAfterARestartBesideLightWrites`. Both hold on an idle engine, the first also with a larger share of the data, and the second without the restart.
