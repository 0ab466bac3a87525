# The log and the history ignored the limit on memory

**Found** by a tester (a model), as `log-in-memory-kills-every-small-writer`. With 500 live files, all writers of 384 MiB were killed together.

**Cause.** The log's tail could take 256 MiB and the history 160, on any node.

**Fix.** Both shrink with a heap of under 2 GiB, to an eighth and a thirteenth of it. A snapshot is also due once the tail no longer reaches the last one, since a restart loads all of the log behind that.

**Cost.** On a small writer a learner falls off the log sooner, and a shorter outage of the bucket leaves a gap in the archive. A watch of a small node reaches less far back. The writers of the case now peak at 237 MiB.

**Test.** `TestASmallWriterKeepsLittleOfItsLog`.
