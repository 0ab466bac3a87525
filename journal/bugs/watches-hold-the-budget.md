# Watches kept changes out

**Found** by a tester (a model): in `watches-hold-the-budget-of-bodies`, eight padded watches with the read right made a writer refuse every large commit.

**Cause.** A body was charged until its handler returned, which a watch never does. All rights shared that budget, and the 65,536 places for requests.

**Fix.** The charge for a body ends when it is decoded. Reads have a budget of their own, and leave an eighth of the places to changes and `GetStatus`.
A full node also answers points with 503, since some InfluxDB clients drop them after a 429.

**Not chosen.** A limit of 64 KiB on a read would refuse a query for a long tag value, and embedders' own reads.

**Cost.** A node serves 57,344 watches, in place of 65,536.

**Tests.** `TestAWatchDoesNotKeepItsBody`, `TestReadsCannotKeepChangesOut`, `TestAFullNodeAnswersPointsWith503`.
