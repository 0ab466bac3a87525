# Wide queries held up a narrow one, and can time out together

**Found** by a tester (a model), in [the bound on reads](reads-use-up-the-open-files.md).

**How it showed.** Under a limit of 1,024 files and at 0.1 s a read, a query of one file waited 9 to 14 s behind 24 queries of other tables. At 0.2 s a read, none of eight queries of 1,500 files ended within 25 s.

**Cause.** Each query puts up to 256 reads into one queue for 48 slots.

**Fix.** A folder has only as many reads in that queue as there are slots, so tables take turns. The narrow query now takes 2.5 s. One of the same table waits as before.

**Left.** Queries share the slots, and none is refused for want of them. The eight all ended, after 39 s. Clients that give up and ask again do get on, as the cache keeps what was read:
eight with a deadline of 8 s, each of another 600 files, were all answered at the third try. Queries that are too large for the cache keep nothing, and can all time out again and again.
Turns, as wide writes have, would end that. They would also refuse queries that now succeed, for as long as one long query runs, and were not built.

**Tests.** `TestAQueryDoesNotWaitBehindAllReadsOfAnotherFolder`, and `TestQueriesThatAreTooLargeForTheCacheDoNotAllTimeOutTogether`, which is expected to fail.
