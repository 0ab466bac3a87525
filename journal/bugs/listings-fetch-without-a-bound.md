# Listings on a paged reader fetched without a bound

**Found** by a tester (a model), as `listings-on-a-paged-reader-pass-its-memory`. 200 listings took a reader of 512 MiB to 2.4 GiB.

**Cause.** Each batch of a listing fetched up to 256 runs of each class, or 4 MiB from a writer, and reserved nothing. Each query could also pin as much as the whole cache.

**Fix.** A batch that must fetch waits for a small deposit in a part of its own, and halves itself until it can pay for its blocks. It holds that until it has been listed. Queries share one bound on what they have fetched.

**A wrong guess.** The test found more under way than the part allows, and the smallest batches were blamed. The cause was the first listing, which had the part to itself and so could borrow all of the commons. A batch now takes a quarter of the part at most.

**A bug of the fix.** The wait for memory had 10 s of its own, and ended as `overloaded`. Behind fetches that hung, a listing so took twice the stated time, or named the wrong cause. Five of the simulator's seeds caught the latter. There is now one deadline, which ends as `unreachable`.

**Not done.** Two listings that lack the same block still each fetch it. That costs time, and no longer memory.

**Also.** The same tester read that a fill which met a full cache gave its plan up, so that a reader with room stayed paged. It now tries again after 30 s.

**Cost.** A crowd of cold listings takes more round trips, and past 10 s some are refused.

**Tests.** `TestListingsAtOnceFetchOnlyWhatThereIsMemoryFor` and `TestACatalogThatFitsBecomesWholeOnceWorkLeavesItRoom`.

That wait had [two more bugs](listing-waits-for-itself.md).
