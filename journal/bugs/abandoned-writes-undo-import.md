# A failed import's writes undid its successful repeat

Found by an independent model that tested export and backup. Seconds after an outage and a repeated import, deleted keys were back.

**Cause.** The kernel went on retransmitting the requests of the closed connection after the process had ended.

**Fix.** Connections for calls have `SO_LINGER` 0. A request that a proxy already holds can still arrive late, as can any write with an unknown outcome: excluding that needs a deadline in cluster time, which was not tried. The manual called a repeat safe, and now states this. Setting the option for all streams failed the test of a stream's orderly end.

**Test.** `TestClosedConnectionIsReset`.

**Cost.** A node sees a reset where it saw an end of file.
