# A token's rotation failed the writes of a Python or Node.js batch

Found by an independent model on real processes. In 20 rotations of the token file, 13 Python and 8 Node.js calls of `write_batch` returned `unauthenticated` for some writes.

A node authorizes each write of a batch, and answers 200 with a code for each. The clients read the token file again only after the refusal of a whole request.
They now do so for a write's code too, and repeat the refused writes if the token has changed. The order is kept, because the node refuses a key's later writes with the same code.
The Go client and the command already handled each write's refusal. The fix has no cost.

Test: `RotationDuringABatch` of `TestPythonClient` and `TestNodeJSClient`.
