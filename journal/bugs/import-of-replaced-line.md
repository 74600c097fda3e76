# Import accepted an export with a replaced line

Found by a model that reviewed the project's records.

**Cause.** The end marker had only the record count, so a missing line and an added one canceled out.

**Fix.** Format 4 adds a 32-bit checksum of the keys and timestamps, in order. It omits the values, so that a user can still correct one.

**No fix is possible** for a cut file without markers. Its bytes are those of a complete, shorter file, such as an export of 11d02b0 or the output of `jq`.

**Test.** `TestReplacedRecordIsRefused`.

**Cost.** 33 bytes for an export. Earlier builds import it only after `jq -c .`.
