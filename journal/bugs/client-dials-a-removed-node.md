# A Go client keeps dialing a removed node

**Found** while examining a lead about `filterDirectory`.

**Symptom.** On real nodes, a client dialed the address 4 times in 20 s. No put failed. Addresses that drop packets were not measured.

**Cause.** No directory page has `RemovedNodeIds`, and refreshes rotate over all nodes that the client has ever learned.

**Open.** A page may be incomplete, so a client cannot drop the nodes that it omits. No fix was tried.

**Test.** `TestClientStopsDialingARemovedNode` is expected to fail: the router still calls the address after an hour of simulated time.
