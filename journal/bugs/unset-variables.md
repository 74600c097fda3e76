# More input that an unset variable leaves was accepted

Found by an independent model that tested the clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `put --idempotency-key $UNSET -f label.png label/1` wrote the key `label.png` | Only a long flag counted as a missing value | A shorthand counts too |
| `"value": ""` beside `"check"` or `"delete"` succeeded, and stored nothing | The check used the value's length | It uses the field's presence |
| `"group_delimiter": ""` created a tenant without key groups | An empty field counted as absent | It is refused |

**Test.** `TestUnsetVariablesAreRefused` in `test/conformance`.

**Cost.** A flag's value that starts like a shorthand of its command needs `--flag=VALUE`.
