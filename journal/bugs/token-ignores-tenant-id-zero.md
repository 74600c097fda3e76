# `token create` ignored `--tenant-id 0`

**Found by** an independent model that tested the command line.

**Cause.** The command passed 0 on as "no ID", and created the token.

**Fix.** It refuses 0, as `restore` does.

**Test.** A case of the command's errors in `test/security/token_test.go` fails without the fix.
