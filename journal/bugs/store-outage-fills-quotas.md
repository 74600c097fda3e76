# An outage of the backup's store got puts refused

Found by an independent model. A tenant with 1 MB of live data, a steady state of 15 MiB and a quota of 35 MiB had 1,176 of 3,000 puts refused during an outage of 60 s.

**Cause.** The quota counts every version, also those that only the backup's hold keeps.

**Fix.** The quotas rise in proportion to the time that versions are kept: the retention plus the hold's delay, over the retention. They fall 10 to 20 minutes after that, because garbage may wait 10 minutes for its sweep. A tenant that is full stays so.
Two options were rejected without a trial. Releasing the hold for a full tenant would let any tenant cause a gap for all. Not enforcing quotas during a hold would let one fill the disks, with the same result.

**Test.** `TestStoreOutageFillsNoQuota`.

**Cost.** During an outage a tenant can also use the higher quota for live data, up to four times with the defaults. A controller that takes over between the end of the hold and the sweep applies the plain quota.
