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
| Over 1,000 tables | 400 for the later lines | Fixed. Past 10,000, which is Telegraf's whole default buffer, the request is saved in parts. |
| Over 20,000 gaps between points | 413 | Fixed. The shortest gaps are not named, and their windows are rolled up again. |
| A field named `time`, out of range, too long, or `NaN` | 400, and the line was lost | Fixed. Only that field is lost. |
| Latin-1 or zero bytes in a tag, a field's name or a string | 400, and the line was lost | Fixed. All is saved, with those bytes spelled out. |
| The same in a measurement; a tag named `time`; other malformed lines | 400 for that line | Right. Zero bytes at the start of a line are what a crash leaves in a file, and would found a table. |
| Over 100,000 malformed lines | 400, and the rest is not read | Right: it is not line protocol. |
| A body over 32 MiB, or 2^20 columns | 413 | Fixed up to 256 MiB, by [parts](#large-requests). |
| A large body for which other writes leave no memory | 413 | Fixed. It is saved in parts, or the writer says that it is busy. |
| A body that a small writer has no memory for, even alone | 413 | Fixed by parts, while the body fits compressed. |
| A bad parameter, encoding or `Keelson-Deadline`; gzip that is cut within a whole body; headers over 16 KiB | 400, 431 | Right. It fails from the first request on, and says why. |
| A body that is cut, or takes over a minute | 503 | Right. |
| No memory, core or upload to spare; too many requests | 429, or 503 on `/write` | Right. |
| A line past the retention, in a frozen window, or of another bucket | 422 or 400 for that line | Right. A writer first makes sure that its policies are current. |
| The log refuses the change for any other reason | 503 | Right. |
| A reader cannot pass the write on, or reaches another cluster | 503 | Right. It passes the writer's own answer on as it is. |

## Wide requests

The first plan was to split a request inside the writer. Each part needs its own index, since two files of one version may share no point, so 10,000 signals would have been eleven commits in a row, and not saved together.
But merges already write files of up to 16,000 columns, and pack wider ones. A flush now makes the same choice, which deleted the limit and its checks. Parsing took 56, 138 and 149 ns of CPU a point on the three feeds, against 59, 148 and 173, in two alternating runs on a busy machine.

## Large requests

At first the 413 stayed, for two reasons that both proved wrong: that the text is half of what a write needs, and that later parts would miss the deadline for their places.

| Option | What was wrong with it |
|---|---|
| Save each part as it arrives | It needs the least memory. But a hang-up waits behind the bytes that are unread, so a part could take its place after its client had left and sent a correction. A body that is cut would be saved in part. |
| One version for all parts | Two files of one version may share no point, and a request may repeat one. |
| Spool the body to disk | The engine has no disk, and the log's disk must not fill or stall for a client. |
| A place for each part when its turn comes | After 4 s the rest would get 503, on every attempt. |
| **Hold the body compressed, and take all places at once** | Chosen. The deadline bounds only the reservations, which share a sync. The parts then have the 15 s of any write, and may land in any order. |

The body is parsed twice. The first pass keeps no points, and finds what only the whole text shows: a bad end of the gzip, a second bucket in an export, a fault under `accept_partial=false`, and the limits. So a 4xx for the whole request still means that nothing was saved.
Since that pass may outlast the deadline, the places come before it, and always number 128.

On four cores of a busy machine, with uploads of 40 ms, three writers saved 225 MiB in 3.5 to 5.4 s: plain, through a reader, and as gzip. A writer of 256 MiB holds 11 MB compressed, which is about 65 MB of such text.

Some limit must remain. A request that cannot be saved in 15 s would get 503 for ever, and hold up all of its agent's later points.

## Bytes that are no text

| Option | Why not |
|---|---|
| Store them | Parquet's strings and the API are UTF-8, and a zero byte separates the tags of a series. |
| Leave the tag out, or put U+FFFD for each | Two series become one, and overwrite each other. |
| Read them as Latin-1 | It is a guess, and wrong for every other code page. |
| Spell them out and answer 204 | Someone who loads a file in the wrong encoding would never learn it. |

An unquoted word is not left out like `NaN`. In `kw=1,state=pump 3` the 3 would become the time.
