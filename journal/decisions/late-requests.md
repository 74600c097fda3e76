# Requests that arrive after their caller has given up

A pause of 2 s was enough for a rollback to run twice and delete 100 acknowledged puts. Seven bugs had the same cause: a timeout starts when the node reads the
request, and the node drew the request's ID and first attempt then. Nothing in a request said when it was sent, so a late one looked new.

## The rule

Every attempt names a cluster timestamp from before the first attempt, and is refused if the state that could answer it has moved past that timestamp.

| Request | The timestamp | Refused once |
| --- | --- | --- |
| A write with an idempotency key | `first_attempt`, which the Go client always sent | The watermark has passed it (T11) |
| A change of the catalog | `first_attempt` | Another request for its subject has been judged since, or after 10 minutes (N5) |
| A range deletion | `at` | Never: it spares each key written since |
| A deletion by ID | None | The ID is its precondition (N1) |

The Go client and the CLI read the timestamp from the catalog, and repeat a refused change with a new one. That is safe because the caller is still waiting, so
the other request is concurrent. A delayed copy has nobody to repeat it. The Python and Node.js clients send their session timestamp.
Over plain HTTP and gRPC, a request that destroys data is refused without the timestamp, and the refusal supplies one. For a range deletion, that is its first page.

The catalog records a request even if it changes nothing or is refused. That makes `undrain` cancel a decommission that has not arrived yet, and makes a
refusal final for all attempts. The records expire with the results, and the limit of 10 minutes is their shortest lifetime, so no further state is needed.

## Options that lost

None was built, so none has numbers.

| Option | Why it lost |
| --- | --- |
| An absolute deadline | It compares the caller's clock with the cluster's. A request within its deadline can also be overtaken by its own retry |
| Checking for a closed connection before acting | It covers a paused node, but no proxy, and no pool that keeps the connection |
| Idempotency keys alone | They cover a repeat of the same request for 25 minutes, but not a decommission of which no attempt has arrived, or a repeat by another command |
| Storing each refusal under its request ID | The record of the subject has the same effect, and an earlier controller would read a stored refusal as a success |
| A precondition for each request (the last job's ID, the previous retention) | Six rules instead of one, and a value that changes and returns passes it |
| `Driftproof-After` as the timestamp | It needs no new header, but refuses every existing program whose session is idle or that shares a setting with another |
| One record for the whole catalog | Every concurrent creation of a tenant would be repeated |

## What remains

- A plain HTTP or gRPC request that destroys nothing, such as a new limit, works without the header as before, and can then apply late
  (`TestLateChangeWithoutAFirstAttemptUndoesNoLaterOne`). Only requiring the header would stop that, which breaks every released program that sets a limit.
- A write with an idempotency key and no first attempt applies again once the retention has passed (`TestRepeatWithoutAFirstAttemptIsNotAppliedAfterTheRetention`).
  A node cannot tell it from a new write. A fix must keep every key forever, or refuse all such writes, which breaks every released HTTP and gRPC program that uses a key.
- A request whose outcome is unknown can still apply within 10 minutes, if no other request for its subject follows.
- After `stale_attempt` and an unknown outcome, the Python and Node.js clients continue from the current timestamp less the call's age and 2 s. That is wrong only if
  the call has outlasted the retention and the cluster's time has also jumped ahead during it. An exact rule would return `outcome_unknown` whenever an idle
  client's first node fails, or cost each idle client a read before its write (`TestRepeatStaysBelowAnAppliedAttemptAfterTheTimeHasJumped`).

## Cost

A change of the catalog takes one more read, of a timestamp under the leader's lease, and stores one more key for up to 70 minutes. Gets and puts send nothing more in Go.
The first Python or Node.js write of a session that has been idle for longer than the retention, or has seen no timestamp, takes two round trips.
N5 needs cluster version 5.

An old first attempt at first made the shard search every later version of the key for a duplicate. On a key with 200,000 versions, the median put took 18.3 ms instead of 1.1.
Every attempt with an idempotency key has a retry record, so such a request now skips that search, and takes 1.1 ms.
