# A TTL grows by the lead of the timestamps (open)

Found by an independent model: with timestamps 40 s ahead, keys stayed for up to 33 s after the timestamps had passed their expiry.

**Cause.** A TTL starts at the put's timestamp, and is due by the wall clocks (E2).

**Not built.** A lead also arises while the clocks are wrongly behind. A TTL that started at the wall clocks would then end early by the whole error once they are corrected, which deletes live data. Judging it by the cluster's time would do the same to an explicit `expires_at`.
A fix needs the version to say which of the two it has, which is a change of the stored format.

**Test.** `TestTTLDoesNotGrowByTheLeadOfTheTimestamps`, which is expected to fail.
