# Empty requests took 200 times their size

Found by an independent model that tested the limits of a secured node. 8 MiB of them took 1.7 GiB.

**Cause.** A frame was decoded and answered at once, and refusals count toward no budget.

**Fix.** A stream decodes 256 requests at a time, and pauses above 512 unsent responses. Refusing such frames would have broken released clients.

**Test.** `TestUnsentResponsesStopTheDecodingOfAFrame`.

**Cost.** A frame of over 256 requests is copied once.
