# `tenant usage NAME --at -5m` was denied to that tenant's token

Found by an independent model that tested the clients.

**Cause.** A relative time needs a read of the catalog. The CLI reads the name of `--tenant`, or else lists all tenants, and this command has its name as an argument.

**Fix.** The `tenant` commands use their argument.

**Test.** `TestUsageCommandNeedsNoAdministrator` in `test/security`.

**Cost.** None.
