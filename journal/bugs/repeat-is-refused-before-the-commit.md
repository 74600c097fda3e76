# A repeat got `below_watermark`, and the first call committed afterwards

Found by an independent model. A read lock does not hold the watermark, so the repeat of a waiting transaction failed its validation. The manual then says to read again and repeat, which applied it twice.

**Cause.** An abort checked only for a finished attempt of its request.

**Fix.** The leader counts the running attempts of each request. An abort that records no result answers `outcome_unknown` while another runs, and the router then repeats it until it finds the result.
Ending the other attempts instead would let a refused repeat abort a first call that was about to succeed.

**Test.** `TestRepeatIsNotRefusedWhileTheFirstCallCanCommit`.

**Cost.** Of two concurrent calls with one idempotency key that are both refused, one can get `outcome_unknown`.
