# The manual called a current read of several keys linearizable

Found by an independent model that tested the clients.

**Symptom.** One clock was 300 ms ahead. A writer without a session put `a`, and after the acknowledgement `b`, on another shard. One current multi-get in six showed the new `b` with the old `a`.
With a session, none did. Each result was exact at its timestamp.

**Cause.** Without a session, `b` gets a lower timestamp than `a`, as the data model says. A read at any timestamp between them must show `b` alone.
A current read of several shards takes the highest of their timestamps before it reads them, so the two writes can fall on either side of it.

**No fix was found** that keeps reads at one timestamp. These options were reasoned about, and not built.

| Option | Result |
| --- | --- |
| Raise every shard to the timestamp first | The shards are raised one after another. The first can acknowledge a write above it before the last takes one below it |
| Read again until no version changes | Never ends on keys that are written continuously, and cannot apply to a scan whose first page has been returned |
| Delay each acknowledgement until all clocks have passed its timestamp | Adds over 750 ms to every write, and depends on clocks, which order must not |
| Block writes on all shards while the timestamp is chosen | One slow reader or shard would stop the writes of the others |

**Change.** The manual and the API's comments now state what holds: each key is linearizable, and the keys are at one timestamp. Writes that must be seen in order need a session.
The behaviour is unchanged, and `TestMultiGetKeepsTheRealTimeOrderOfUnrelatedWrites` in `internal/kv` shows it as an expected failure.

**Later.** A current multi-get is now [strictly serializable](../decisions/strict-multi-get.md), by the second and fourth options together. Scans are unchanged.
