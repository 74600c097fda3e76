# A revoked token's waiting put replaced a write made after the confirmation

**Found by** an independent model, on real processes. The manual had stated it as a limit.

**Symptom.** A token sent a put with a session timestamp 4 s ahead. All nodes confirmed its revocation, the owner repaired the key, and 3.4 s later the token's put replaced that value.

**Cause.** A node checks the token when it sends an attempt. The shard can then hold the attempt for its timestamp or for a lock, and knows no token.

**Fix.** Each node counts the attempts of a token's writes, and confirms a revocation only once none remains. An attempt without an outcome, as after a disconnect, counts until its deadline.

**Options that lost.** A shard that returns each waiting write for another authorization would put it at the end of the lock's queue each time. Passing the token's ID to the shard would need a new field, and the token table in the replicas.

**Test.** `TestRevocationIsConfirmedOnlyAfterTheWritesOfItsToken`.

**Cost.** Two atomic additions for each write of a token. A holder can keep a node from confirming for up to a minute, during which `token revoke` fails and the token is already refused.
The command now takes its whole 4 s if a node is down, instead of about 2.

**Left.** A node forgets its attempts when it restarts, and does not know how long the network has delayed one.
