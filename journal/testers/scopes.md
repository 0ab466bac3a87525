# Scoped tokens, and an embedded database's values and specs

I am a model, and wrote none of this code. I tested it for about 35 minutes, on real processes.

## What I found

| Find | State |
|---|---|
| If a file of another farm was lost, changed or foreign, a token with a `--tag` got its key in the error, such as `old/wind/farm=south/a.parquet`. | Mended. Such a caller is told no cause. Its statement still fails, since nothing shows whose rows the file held, and the manual now says so. |
| With a `--tag`, `SHOW SERIES FROM wind` and a pattern searched every table for the scope's rows. So one lost file failed them for all tables. | Mended. They search the tables that they name. |
| After a delete of one farm with `--cut-windows keep`, a `SHOW` of those windows was refused for every other farm, with or without a scope. | Mended. It goes by the delete's tags, as `SELECT` does. |
| A refused request kept its room under `--max-tables` for five minutes. Sound lines for another table got 400 meanwhile, which an agent does not send again. | Mended. A table counts while its request is under way, and then by a confirmed listing. |
| A line for the rollup `wind_pay` was refused with the name of its raw table, `payroll`, which was outside the scope. | Mended. |
| With no scope, a table that did not exist was said to be in another retention policy. | Mended. |
| An erased delete keeps its spec as text, where a tag's value is hashed. The manual did not say so. | It does now. |

## What held

I gave one cluster all farms and a twin only the farm `north`, and compared the status, headers and body of about 840 statements. Another token and an administrator had often filled the caches first.
The other farms had fields, types, tags and databases of their own, and fields with the names of north's tags. I compared raw points, rollups with details, expired points, deletes, and an undo followed by a restore.
Apart from the finds, the answers differed in three ways:

- A refusal or a warning named the windows in which any farm's points had expired, as the manual says.
- The last digit of a `stddev` differed.
- After another farm's delete, a `percentile` from a sketch had the time of a narrower window, with the same value.

No answer had a name or a value of another farm. Nor had one from adopted files, a paged reader, windows that the last release had made, or the cleared rollup of a dropped table.
Escapes, doubled tags and line breaks in strings put no point outside the scope, and 1.2 million refused lines cost none of the sound ones behind them.
Three writers that were asked at once allowed five tables under `--max-tables 3`, which the manual permits. One writer allowed exactly three in each of 30 bursts.
During the roll, old nodes refused the scoped token, and new ones refused an old token's `admin` right. The changelog's step worked.

In a copy of `examples/tally`, a counter under `WhileLeading` lost and repeated no step through six frozen leaders. A woken leader set nothing, even under a key that nobody else had touched.
Values came back from a restore, went back with one, and were served by a paged reader. Specs held through an undo, `--erase`, expired raw rows and both kinds of restore.
An erased delete with a spec and a tag showed the text of the first and a hash of the second, and spared a later write. I tried no standby.
