# Pruning and restores trusted the store's listing

**Found** by an independent model. In a versioned bucket of SeaweedFS 4.18, pruning deleted the first manifest of the oldest live generation, and a new backup deleted its manifest 1.
With a mock that lists in no order, a restore exited with 0 and had 19 to 27 of 40 keys.

**Cause.** `Prune` left the lower bound to `start-after`, which that server includes. `ReadLatest` took the first listed name.

**Fix.** Pruning parses the number in each name, and compares that. The listing gives only the start of an exponential search with reads, which ends at a manifest without a successor.
A bucket also drops the listed names up to `start-after`, refuses a response that ignores `Range`, and accepts a 404 to a deletion.

**Rejected.** Refusing an unordered listing would refuse the restore when it is needed, and 16 ascending names prove nothing about the rest. Listing every manifest takes 2,600 pages at a flush interval of 100 ms.

**Tests.** `TestPruneDeletesNoLiveObjectThatIsListed`, `TestNewestManifestIsFoundInAnUnorderedListing`, `TestBucketReturnsNothingThatWasNotRequested`.

**Cost.** One more read for each search. S3 answers it with 403 to credentials that may list only a prefix, so the search takes that for absence.
With an unordered listing of more than 1,000 names, pruning misses objects, and the status says so.
