# A pending declaration retires a node that has returned (partly open)

Found by an independent model, as a regression of [the approval by all nodes](partial-approval-records-a-loss.md). A survivor crashed between the second and third rounds of `rebuild --accept-data-loss`, which reported `outcome_unknown`. The two named nodes returned and served. When the survivor restarted, even 70 s later, the declaration completed and retired both, in 5 of 5 runs. In three, the next rebuild lost about 280 writes that they had acknowledged since their return.

**Cause.** A declaration waits for its last approver without a limit, a restart gave that node's reservation a new lifetime, and nothing repeats the checks.

**Fixed part.** A node refuses its first approval of a reservation that an earlier process has stored. That equals an expiry, which is safe at any moment. It keeps the reservation until it is asked, because a coordinator below cluster version 5 runs no third round. `TestRestartedApproverRetiresNoReturnedNode` failed before.

**Open part.** The declaration still completes late if the approver is cut off or paused for less than the reservation's minute, or fails after it has stored its approval. `TestLateApprovalRetiresNoReturnedNode` is marked, and shows the first case. These options were only reasoned about:

| Option | Assessment |
| --- | --- |
| An approver refuses once it receives the named node's heartbeats | After a partition, the request can precede the first heartbeat. It does not help once all have approved |
| A holder of an approval refuses the named nodes until the declaration ends | It covers every case, and is the next attempt. It needs a refusal that does not retire, and worsens [the blocked declaration](pending-declaration-blocks-another.md) |
| Return to a majority of approvals | That bug was worse: it ended the catalog, and needed no `--accept-data-loss` |

The status does not show a pending declaration.
