# A backup to a URL succeeded into a local directory

Found by an independent model.

**Symptom.** `backup s3://bucket/x` exited with 0, and wrote to `./s3:/bucket/x`. In a container, each such backup was lost with the container. `backup -` made a directory named `-`.

**Cause.** Both are valid relative paths, and the commands create missing directories.

**Fix.** One check runs before every command, on the argument `DIR` and on each flag whose name ends in `dir`, so a new command gets it without any code. The variables for those flags pass through it too.
It refuses `-`, and a scheme followed by `:/`. One slash is enough, because path functions in the caller's script reduce `s3://` to `s3:/`. The message quotes only the scheme, since a URL can hold a password.

| Rejected option | Reason |
| --- | --- |
| A list of known schemes | The next storage service would be missing |
| Refuse every colon | Directories that are named after a time have colons. So `host:path` without a slash stays a local name |
| Check in `bulk.LockDirectory` | It covers neither `node --data-dir` nor `cert` |

**Test.** `TestURLOrDashIsRefusedAsADirectory`.
