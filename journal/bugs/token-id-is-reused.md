# After a rollback of all disks, a token's old ID revoked another token

Found by an independent model. The undone token and a new one of another tenant both had ID 1, in 2 of 2 runs. A restore's ID could be reused likewise.

**Cause.** A token's ID was its position in the token log, and a restore's ID a counter.

**Fix.** From cluster version 5, a token's ID is that position in its upper 32 bits and a part of the secret's hash in the lower. A revocation compares both, and the bit sets still use the position.
The [floor of the tenants' IDs](../decisions/ids-after-a-rollback.md) would have kept the first IDs short, but tokens are created without the controller that raises it. Restores do use that floor.

**Test.** `TestIDOfAnUndoneTokenRevokesNoOther`, `TestTokensOfBothIDFormsAreListedAndExpire` and `TestIDsOfABurstAreNotIssuedAgain`.

**Cost.** Token IDs have at least ten digits. Existing tokens keep theirs.
