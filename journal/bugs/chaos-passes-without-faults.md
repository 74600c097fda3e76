# `chaos` passed without having injected a fault

Found by an independent model that tested the product from its manual.

**Symptom.** `chaos --duration 10s --faults rollback-unwitnessed` attempted no fault, and passed all six checks. The manual said that the default run has every fault, but it omits a few.

**Cause.** `coverage` failed a fault only after more than 30 attempts without effect.

**Fix.** It also fails if no fault took effect, or if one that `--faults` names did not. The manual calls the default run a sample.

**Test.** `TestRunWithoutEvidenceFails`, which used to require that a run without faults passes.

**Cost.** A run that names many faults needs a longer `--duration`.
