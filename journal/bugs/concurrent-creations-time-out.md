# Concurrent creations of one tenant name refused each other

Found by an independent model. Of 500 Python callers that created an existing tenant, 44 to 59 failed with `stale_attempt` after 15 s.

**Cause.** Each refused request was the name's last change, which made all concurrent ones stale. So one caller finished in each round.

**Fix.** A request for a taken name gets `tenant_exists` even if another has followed its first attempt. Its stored result keeps that final. The slowest of the 500 calls takes 0.4 s.

**Test.** `TestConcurrentCreationsOfOneNameNeedNoRepeat`.

**Cost.** None.
