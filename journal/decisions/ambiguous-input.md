# Input that silently changed a request's meaning

Three mistakes returned 200: a reused idempotency key, a batch item without a value, and `?at=`. An audit of every parameter, header,
JSON field, gRPC field and flag found the others in CHANGELOG.md. The simulator had missed the first because it only sent exact repeats.

## Comparing a duplicate with the first write

| Option | Result |
| --- | --- |
| Hash the content into the request ID | The second write is applied instead of refused, and stored IDs no longer match |
| Store a hash in every retry record | Each idempotent write pays for it, and existing records have none |
| Read the version at the record's timestamp (chosen) | Exact, covers existing data, and costs a read only for a duplicate |

That version is garbage once the watermark passes it. A record used to count until its sweep, so it now expires at the watermark, where
the read stops being permitted. A failed condition leaves no version, so only that record stores a hash. One without a hash keeps answering `condition_failed`.

The first version ignored conditions. Random seeds then showed an unconditional put that got `condition_failed`, so the hash covers the
condition. An applied write still ignores it: a caller that rereads the version before its retry must learn that the write was applied.

The code is `invalid_argument`, since released Go clients would match a new code with none of their errors. After an unresolved attempt it
becomes `outcome_unknown`, like other refusals: the delayed attempt could arrive after the first write's record has expired.

Without the comparison, 3 of the first 10 random seeds fail.

## What stays accepted

| Input | Reason |
| --- | --- |
| Empty `page_token` and `Driftproof-After` | The initial state of a value that a client carries from one response to the next request |
| Empty `prefix`, `start`, `end`, `limit`, `timeout`, `allow_follower` | Documented, and they change neither the timestamp nor a guarantee |
| An unset `value` in gRPC's `Put` and `WriteBatch` | Released stubs omit an empty value from the message, so a field with presence would refuse their valid writes. `WriteAtomic` has no released stub, and does refuse it |
| Repeated flags of `node` and `workload` | Launchers append overrides |

The rule for values is that an absent one is refused wherever the encoding distinguishes it from an empty one. Commit 11d02b0 promises values of 0 bytes,
and its gRPC clients can send one only as an unset field. An opt-in through metadata would protect only callers who already know of the problem.
`TestEveryWriteMethodStoresAnEmptyValue` fails if those two methods become strict.

Parameters and flags are strict unless listed, so a new one is safe by default. Flags are checked by parsing the arguments a second time.
Wrapping each `pflag.Value` would have changed the defaults that `--help` prints.
