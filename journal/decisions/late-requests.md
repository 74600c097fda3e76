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

## Requests that name no timestamp

Two wrong answers remain for plain HTTP and gRPC callers that omit the first attempt. Neither has a fix that keeps the released programs working.

**A change that destroys no data can undo a later one** (`TestLateChangeWithoutAFirstAttemptUndoesNoLaterOne`). In one history, an operator sets a limit to 7,000 and then sends the released docs' request for 50.
In another, that request was sent first, and a proxy delivers it second, on a new connection. Every node receives the same bytes at the same times in both, so it applies the request in both or in neither.
Refusing it is the only fix.

**A write with an idempotency key applies again after the retention** (`TestRepeatWithoutAFirstAttemptIsNotAppliedAfterTheRetention`, and the mutant `NO_FIRST_ATTEMPT` of `model/late_attempt.pml`).
The delayed attempt differs from a new write only in that its key was used before. No attempt reveals that another is under way, and the caller chooses the keys. So a shard that accepts every new key and no old one must remember all of them, forever.
With bounded storage it must eventually refuse new writes, or accept an old one.

None of these options was built.

| Option | Why it lost |
| --- | --- |
| Refuse every such request | It ends the quick start's `curl` that creates a tenant, and fails every write of the released Python and Node.js clients, and of each program that follows the released advice to send a key. The quickest repair for such a program is to drop the key, which makes every retry unsafe |
| Keep each key forever | The 16-byte IDs alone are 14 GB a day on each replica at 10,000 writes a second, and no delete frees them. A full disk in plain use is worse than a repeat that needs a delay above the retention |
| Keep each key for a day | It only moves the limit, as a longer retention for the tenant already does, and stores 96 times as many records as the default 15 minutes do |
| Treat `Driftproof-After` as the first attempt, and answer with a code that released programs retry | It does nothing for a request without a session. An idle session would get a 503 from a healthy cluster, and a program that repeats its request unchanged would never succeed |
| Apply a request only at its second arrival | Two delayed attempts pass it |

A node can notice only its own delay, and [now does](../bugs/paused-node-applies-abandoned-requests.md). So both stay for other delays. Refusal is kept for the requests that destroy data, where one late request costs more than the break. What the others can do is within the released contract: a key lasts "at least for the retention period",
and a request with an unknown outcome may take effect later. A caller closes both gaps with one header, and a first attempt of 0 gets it the value.

A request that names its first attempt, and whose outcome is unknown, can still apply within 10 minutes if no other request for its subject follows.

## Cost

A change of the catalog takes one more read, of a timestamp under the leader's lease, and stores one more key for up to 70 minutes. Gets and puts send nothing more in Go.
The first Python or Node.js write of a session that has been idle for a minute, or has seen no timestamp, takes [two round trips](../bugs/client-repeat-after-a-time-jump.md).
N5 needs cluster version 5.

An old first attempt at first made the shard search every later version of the key for a duplicate. On a key with 200,000 versions, the median put took 18.3 ms instead of 1.1.
Every attempt with an idempotency key has a retry record, so such a request now skips that search, and takes 1.1 ms.
