# A Go watcher hid the rows of other shards

**Found** by a tester (a model), who wrote a watcher from the Go docs alone.

**How it showed.** A delete named shard `a`. The watcher gave it to every file of the table, as `model.Event` says, and `File.Hides` then hid that hour in shard `b` too.

**Cause.** `File.Hides` heeded a delete's span, tags and striping, and not its shard. A listing gives a file only the deletes of its own shard, so no other caller could tell.

**Fix.** It compares the shard.

**Cost.** None.

**Test.** `TestADeleteOfOneShardHidesNoRowOfAnother`.
