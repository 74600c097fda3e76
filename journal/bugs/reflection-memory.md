# Reflection had no memory limit

Found by an independent model that tested the limits of a secured node. 24 incomplete messages took 1.5 GiB.

**Cause.** The service was registered without admission.

**Fix.** All public services are registered through `admittingServer`.

**Test.** `TestReflectionRefusesALargeMessage`.

**Cost.** A request of a streaming method has at most 64 KiB.
