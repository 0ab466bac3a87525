# The status claimed more than it knew of an outage and of a delete

**Found** by a tester (a model), in a browser.

**How it showed.** For the first second of an outage of the bucket, a writer was said to lack it "though other writers can". The erasure of one series read "delete, all time".

**Cause.** The others' reports were from before the outage. A landing has a span and no tags.

**Fix.** The message no longer speaks of the others, and has the bucket checked first. The page says how many rows a delete took.

**Cost.** None.

**Test.** `TestAWriterIsUnreadyOnlyIfOthersHaveTheBucket` and `TestADeleteSaysHowManyRowsItTook`.
