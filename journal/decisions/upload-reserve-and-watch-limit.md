# Memory that slow callers cannot take

## Problem

[The rule for memory](admission-queue.md) bounds one owner, but admits an owner that holds nothing down to the last byte. Enough tenants with slow links, or with watches, therefore took a whole queue.
An independent model showed that with two uploads, four downloads, 90 slow consumers and 3,450 idle watches ([the bugs](../bugs/slow-callers-hold-all-memory.md)).

## Design

**An upload reserve.** Each queue for large data has another pool, which fits the largest put. It admits an owner's only request, and no response, since a response cannot be paused or refused once it has begun.
An upload that is slow there [lends](lending-upload-memory.md) all but its buffer, as elsewhere. It may then grow only in the main capacity, unless all its bytes have arrived. So a slow one takes the reserve for 100 ms, and then keeps 256 KiB of it.

**A limit for all watches.** Their fixed memory stops at two thirds of a queue, and their events at three quarters, so that the admitted watches can deliver. A tenant alone still gets half, and each further one three quarters of what remains.

| Option | Verdict |
| --- | --- |
| Abort a slow transfer when others wait | The design before the queue. Slow transfers aborted each other |
| Hold only the bytes that have arrived, or are unsent | Not built. Uploads near their end and downloads near their start hold as much as before |
| A larger reserve for requests and responses alike | Not built. Two more slow tenants would fill it |
| Take the upload reserve from the queue for small data | Not built. A node of 256MiB would keep 10 of its 28 MiB for small calls |
| Limit all watches to half of a queue | Not built. One tenant would exclude all others, or get only a quarter |

## Cost, and what is left

The two upload reserves are in addition to the account: 18 MiB at `--memory 256MiB`, 32 at 1GiB and 40 at 2GiB. They are used only while a queue is full.
With 64 callers of 16 tenants putting 4 MiB, nodes of 256MiB peaked at 344 and 279 MiB, against 273 and 308 before, and served about an eighth fewer puts of the Go client. The machine was loaded.
Slow downloads of dozens of tenants can still make large gets and batches wait. So can more slow uploads than the reserve has buffers for, which is 4 at 256MiB and 32 at 2GiB.
