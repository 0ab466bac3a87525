# A stream's log hid the committed files of other jobs beneath it

**Found** by a tester (a model), in [the fix that reads Spark's lists](files-that-a-log-excludes.md), before its release: `outer-spark-log-hides-committed-files`.

**How it showed.** A stream had written to `wind/`, and its successor to `wind/v2/`. An adoption of the second folder passed over every file, and exited with 0.

**Cause.** The outermost log decided, and a stream claimed every `part-` file at any depth.

**Fix.** A stream speaks only for its folder and its partitions. The lists that name a file decide, and otherwise the innermost do. A lake table beneath a stream is refused.

**Cost.** None. A batch job that leaves no list, and writes into a stream's own folder or partitions, is still passed over with a note. Its files look like those of a failed batch.

**Test.** `TestAStreamsLogHidesNoFileOfAnotherJobBeneathIt`.
