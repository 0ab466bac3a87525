# The grace ran on while the bucket failed only reads

**Found** by a tester (a model).

**How it showed.** The bucket answered 503 to listings, and took uploads and deletes. The undo failed, and the leader then deleted the objects.

**Cause.** A tick said that the bucket was down only if writes failed.

**Fix.** While an order can be undone, each writer reads and lists one small key, and a failure stops the grace too. A slow or denied listing does not count, and neither does an outage of over a day, since those could stop deletion for good.

**Cost.** A GET and a listing every 2 s on each writer during a grace. The command still fails in such an outage, and must be run again after it.

**Test.** `TestAnOutageOfReadsOrListingsAloneIsNoticed`.
