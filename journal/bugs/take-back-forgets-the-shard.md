# Take-back forgot a file's shard

**Found** by a tester (a model), with an embedded database that keeps the shard in the catalog alone, as `examples/tally` does. The third release has it too.

**How it showed.** 20 rows were written to the shard `eu`, and a delete by that shard took 10. After a restore, `take-back` added all 20 to the shard with no name, and exited with 0.

**Cause.** The shard came from `Describe`, whose comment asked only for the table. The restore knew it from the newest checkpoint, and did not put it in the report.

**Fix.** The report keeps the shard of each listed object, and which tables have shards. If neither a checkpoint nor the object gives one in such a table, the object heeds the deletes of every shard, and is named.
So, as for a delete within a second of a write, erased rows stay out where the facts do not decide. `Describe` is now asked for the shard.

**Weighed.** The key could be matched against `Executor.Key` for each known shard. But a writer may name its objects as it likes, so that is one more guess.

**Test.** `TestAnObjectWhoseExecutorNamesNoShardHeedsADeleteByShard`, `TestAnObjectOfAnUnknownShardIsNamedIfItsTableHasShards`.
