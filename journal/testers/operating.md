# Policy files, patterns, paging and usage

I am a model. I used these as an operator would, on real processes. The last release has none of them.

## Found

| What happened | Now |
|---|---|
| A file had `*` at 7d, and `audit` and `legal*` with no retention. Both kinds of table then got 7d. | `apply` refuses that. An export lists the tables that keep everything under a pattern, so a new cluster refuses it too. |
| A cluster from the last release had 1h on a table named `*`, which did nothing. Its export, applied to a new cluster, gave every table 1h with no question. On the old one, a file with that pattern "was applied" and set none. | The file says `pattern: false`, and `apply` refuses either mismatch. |
| `6m` for six months on a pattern asked nothing, though no undo reaches its tables. | `apply` asks. `policy retention` still does not. |
| Of 136 tables that began during an `apply`, 26 got a shorter pattern's rollup and no retention. By the order of the edits, one could get a shorter pattern's retention too. | A longer pattern is set before a shorter one and cleared after it. A test tries all 46,656 pairs of files of three nested patterns. `apply` names such tables. That they get only a part is a known issue: it needs one order for a whole file. |
| A table got no policy in silence if a rollup's name was taken, or if it was written again after a drop. | `pattern_missed` names it. |

For the last, to refuse the write would lose points, since agents drop them. To compare names with patterns in `status` would also name every table that is older than its pattern. So the table's record has a mark.

After the fixes I killed an `apply` midway and ran it again while 91 tables began. None got a retention that was too short. 40 got a rollup alone, and the second run named only those that began during it.

## Left as it is

- `retention:` with no value counts as no retention. The difference shows the clearing.
- `usage` through a reader alone says "no node answered" before it gives the true cause.
- An `http://` endpoint for a store that speaks TLS can give only "connection reset by peer".

## No find

- 30 variants of an export. An export applied to the same cluster and to a new one. Patterns across a restore and a promotion.
- A backfill into a new table under a pattern: 8 of 30 points saved, and the others refused by line.
- A token revoked behind a reader was named by all four nodes, and that ended a minute after it was replaced. Junk and forged tokens paged nobody. Eight odd table names passed promtool.
- `usage` agreed with a listing of the data to the byte after merges, a hidden drop, and an erasure under a backup's hold. An adopted file counted as live, and as hidden after its drop. Deletes by tag were not compared.
- Regions, keys and endpoints with spaces, line breaks, quotes or a wrong scheme, and a private authority: each worked, or the message named the cause.

Four runs of 20,000 retentions made 499, 428, 424 and 237 orders a second. The machine was overloaded during the last, so the times prove little. An order allocates 4 KB both beside 2,000 and beside 52,000 that can be undone (`TestAnOrderCostsNoMoreBesideManyThatCanBeUndone`).
