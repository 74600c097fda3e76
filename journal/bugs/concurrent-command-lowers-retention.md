# A concurrent command lowered the retention without its confirmation

Found by an independent model. Two unconfirmed commands for 48h and 1h both succeeded and left 1h, in 23 of 80 attempts.

**Cause.** The CLI read the retention, compared it, and sent an unconditional change.

**Fix.** The request says that it is unconfirmed, and the catalog compares in its transaction. The client still compares first, because an earlier controller ignores that field.

**Test.** `TestUnconfirmedChangeDoesNotLowerTheRetention`.

**Cost.** None.
