# Four stalled tenants blocked all calls of a Node.js client

**Found by** an independent model that read the client.

**Cause.** Each tenant could hold 64 of the 256 slots.

**Fix.** A tenant starts a call only while it runs fewer than remain free, and waiting tenants take turns. Ten tenants that stall one after another can still fill the slots, until their calls time out.

**Test.** The case `SixRefusedTenantsBlockNoOther` of `TestNodeJSCallQueue`.

**Cost.** Four busy tenants together run about 205 calls instead of 256.
