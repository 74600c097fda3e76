# The systemd unit forbade `file://` backups

**Found** by an independent model, by reading. It was not run, because the tests have no systemd.

**Cause.** `ProtectSystem=strict` makes every path but the state directory read-only.

**Fix.** The unit has `ReadWritePaths=-/mnt`. The manual says so, and that all nodes need one numeric user ID, because the objects have mode 0600.

**Cost.** The node can write wherever its user may below `/mnt`.
