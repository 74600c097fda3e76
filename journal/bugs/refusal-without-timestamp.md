# A session went backwards after `condition_failed`

Found by an independent model that tested the clients.

**Symptom.** With one leader's clock 300 ms ahead, a put failed with "it has version V". The client followed the session rule, and its next write, on another shard, was stamped below V in 10 of 10 rounds.

**Cause.** The servers copied a timestamp from only two kinds of error. A failed put, a failed write of a batch, a reused idempotency key, a missing tenant and a list of snapshots had none.
The Node.js example read no timestamp from any error.

**Fix.** Both servers attach the request's session timestamp to any error after which it has risen, and HTTP to any success that has no other. A batch's timestamp covers its failed writes.
The session now observes a fence, a current absence of the name, and the earlier use of an idempotency key. The CLI prints the timestamp of a failed condition.
The Node.js example decodes `ErrorInfo`. The Python example already read the header of every response.

**Tests.** `TestRefusalsCarryTheTimestampThatTheyReveal` in `test/conformance`, and the tests of both examples.

**Cost.** The `timestamp` of a batch with a failed write may be above all of its results.
