# No status on which an agent drops a sound point

**The problem.** Telegraf's output for InfluxDB 1 drops its batch after any 4xx. Its other two keep theirs after 401, 403 and 429, and only that for version 2 halves a batch after 413.
Testers (models) lost points in four ways with stock settings. So every path to a 4xx on the three write endpoints was listed, by reading from the listener to the log.

| Path | It was | Verdict |
|---|---|---|
| A connection is evicted from a crowd before its headers are parsed | 400 from net/http, for up to 3% of writes | Fixed. The node closes its side first. |
| Headers stop in the middle of a line for 10 s | 400 from net/http | Fixed in the same way. Returning the kind of error that net/http ignores would have mended only the first: `bufio` hands over half a line with no error. |
| A token or certificate has expired | 401 | Fixed, with 503. Versions 2 and 3 first kept 401, on which Telegraf keeps its batch and a program may renew. But the source of InfluxDB's Go library retries only from 429 up. Such libraries give up within minutes, so the warning before the expiry matters more. |
| It expires during the request | 503 | Right. |
| No credential, a forged or revoked one, no right, a foreign `Host` or origin, a token in `p` | 401, 403 | The sender is not rightful, or fails from its first request on. |
| Over 1,000 names of a table in a request, or names times lines over 2^27 | 400 for the later lines | Fixed. The limits are gone. |
| Over 1,000 fields in a line | 400 | Fixed, up to 65,536. |
| Over 1,000 tables | 400 for the later lines | Fixed up to 10,000, which is Telegraf's whole default buffer. Each costs an upload, so no split would answer more in time. Past that the first are saved, and 413 makes version 2 send the rest. |
| Over 20,000 gaps between points | 413 | Fixed. The shortest gaps are not named, and their windows are rolled up again. |
| A field named `time`, out of range, too long, or `NaN` | 400, and the line was lost | Fixed. Only that field is lost. |
| Latin-1 or zero bytes in a tag, a field's name or a string | 400, and the line was lost | Fixed. All is saved, with those bytes spelled out. |
| The same in a measurement; a tag named `time`; other malformed lines | 400 for that line | Right. Zero bytes at the start of a line are what a crash leaves in a file, and would found a table. |
| Over 100,000 malformed lines | 400, and the rest is not read | Right: it is not line protocol. |
| A body over 32 MiB, or 2^20 columns | 413 | **Stays.** A write is ordered once its whole body has come, so some limit must bound that. Parts would be saved one after another, and the later ones would miss the deadline. |
| A large body for which other writes leave no memory | 413 | Fixed. Versions 1 and 3 say that the writer is busy. |
| A body that a small writer has no memory for, even alone | 413 | **Stays.** The text itself is half of what it needs, so a split would gain little. A 503 would hold up all of the agent's later points for good. |
| A bad parameter, encoding or `Keelson-Deadline`; gzip that is cut within a whole body; headers over 16 KiB | 400, 431 | Right. It fails from the first request on, and says why. |
| A body that is cut, or takes over a minute | 503 | Right. |
| No memory, core or upload to spare; too many requests | 429, or 503 on `/write` | Right. |
| A line past the retention, in a frozen window, or of another bucket | 422 or 400 for that line | Right. A writer first makes sure that its policies are current. |
| The log refuses the change for any other reason | 503 | Right. |
| A reader cannot pass the write on, or reaches another cluster | 503 | Right. It passes the writer's own answer on as it is. |

## Wide requests

The first plan was to split a request inside the writer. Each part needs its own index, since two files of one version may share no point, so 10,000 signals would have been eleven commits in a row, and not saved together.
But merges already write files of up to 16,000 columns, and pack wider ones. A flush now makes the same choice, which deleted the limit and its checks. Parsing took 56, 138 and 149 ns of CPU a point on the three feeds, against 59, 148 and 173, in two alternating runs on a busy machine.

## Bytes that are no text

| Option | Why not |
|---|---|
| Store them | Parquet's strings and the API are UTF-8, and a zero byte separates the tags of a series. |
| Leave the tag out, or put U+FFFD for each | Two series become one, and overwrite each other. |
| Read them as Latin-1 | It is a guess, and wrong for every other code page. |
| Spell them out and answer 204 | Someone who loads a file in the wrong encoding would never learn it. |

An unquoted word is not left out like `NaN`. In `kw=1,state=pump 3` the 3 would become the time.
