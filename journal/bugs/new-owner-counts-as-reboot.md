# A restart under another user counts as a reboot (open)

**Found** by an independent model that tested restarts.

**Symptom.** With one of three nodes down, another is restarted under a new user after `chown -R`. Its shards wait for the missing node, as after a reboot. Nothing is lost.

**Cause.** Each user has a private directory for the boot memory.

**Why it is open.** Reading the earlier user's record is not enough. The new process must also invalidate it, or that record would confirm an older copy of the disk at a later start under the earlier user.
So the record would have to be writable by a user who is unknown when it is created. Any local user could then forge the proof that a disk is current.
The [runbook](../../docs/runbook.md#disks) moves the record with the data directory instead.

**Test.** `TestRecordSurvivesAChangeOfUser` is expected to fail. It needs root.

**Two designs that were not built.** Signed records that every user can read, of which the newest counts, need no invalidation. But a cleaner that removes the newest revives an outdated one.
A directory that all users can write, under a secret name from the data directory, appears safe. It adds a secret and a world-writable directory to every installation, and moves the record away from where `b6f5f55` looks, to save one `mv`.

A third, a writable hard link under a secret name, would keep the record's location. But the former user knows that name, and could forge the proof after every later reboot.
