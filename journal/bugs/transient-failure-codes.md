# Transient failures got codes that blame the request

Found by independent models that tested overload and failovers.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Under overload, 10 to 17 of 88,000 valid gRPC puts were `invalid_argument` | Every failed read of a request counted as a malformed message, an expired deadline too. HTTP did the same | Only an early end of the stream or bad chunking is `invalid_argument`. Any other failed transfer is `unavailable` |
| After a failover, 5 of 5,000 scans without a timestamp were `future_timestamp` | A scan sends the highest timestamp of its shards to the others. A slower leader treated it as a client's, and could not wait for it within the deadline. Sessions and page tokens had the same path | The router reports the refusal as `unavailable` if the timestamp is at most 2 s above those that it has seen the cluster issue |
| A write that timed out could be `future_timestamp` | The router's own estimate of the time had been refused earlier, and that refusal outranked the later ones | It no longer does |
| A gRPC request above 64 MiB had no code, which the manual says to repeat | The status was built without one | It is `too_large`. A compressed or missing message is `invalid_argument` |

A timestamp within those 2 s that a caller chose is `unavailable` too, since a retry succeeds. A restore, which waits for its timestamp, now repeats after both codes.

**Tests.** `transfer_test.go` in `internal/server`, and `future_test.go` in `internal/router`.

**Cost.** None. With a skew bound far above the default, a larger lead that this process has not seen issued can still be `future_timestamp` under a short deadline.
