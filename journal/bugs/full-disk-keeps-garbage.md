# A full disk kept a tenth of its values as garbage

**Found** by an independent model that tested storage.

**Symptom.** Deleting a tenant with 9% of the data returned no space, and puts stayed refused.

**Cause.** A full disk used the thresholds of an idle node: 16% of garbage for the cleaner, and 10% for flushes, compactions and blob files. No put could add garbage any more.

**Fix.** On a full disk all of them act from 0.2% on, also while deletes continue. The cleaner takes the cheapest files first.
Once puts resume, it continues only with files of at least 8% garbage, and only while headroom is short.

**Tests.** `TestFullDiskReturnsATwentiethOfItsValues`, `TestFullDiskCompactsASmallShareOfGarbage`.

**Cost.** A full disk copies much to free little. It may copy each linked segment once only to drop the log's headers, so puts can resume and stop several times before the disk is finally full.
