# An export's second database overwrote its first

**Found** by a model that tested inputs from public reports. `influx_inspect export` writes every database and retention policy into one
file, and tells them apart only by comments. Posted to `/write?db=prod`, such a file gave a sum of 1,460 where production's was 4,500.

**Cause.** The scanner passed over every comment, and a write's origin came from the request's parameters alone.

**Options.**

- Give each line the origin of its section. That is what `influx -import` does. But whoever loads an export of `telegraf` into the bucket `prod`,
  as InfluxDB 2 allows, would leave every table with the origin `telegraf`, and the live agents would get 422 and drop their points.
- Refuse whatever follows a second section. An export often begins with `_internal`, so that would load the wrong one.
- Keep a request to one bucket. A sole section takes the request's name. Of several, only the one that the request names is taken. This was chosen.

A text of several sections is parsed twice, since the first pass finds out that it has several. Other requests pay one comparison a line.

**Limit.** A piece of an export that has lost its comments cannot be told from any other write.

**Test.** `TestNoSectionOfAnExportOverwritesAnother`.
