# Rollups, queries, writes and scopes: a test of the fixes

The tester is a model. It had about 25 minutes and three crowded cores, and followed builds up to d052491f.

## Finds

Each passes without its trigger. The first four fail on the release and on d052491f.

| Case | Class | What happens |
|---|---|---|
| `expired-widened-window-answers-with-nothing` | WRONG | After a widened delete, a finer rollup's expired window is called whole. An untouched turbine counts 8 of 12, or nothing, with no error. The delete or the retention is within its undo window. |
| `scoped-gateway-takes-a-table-whose-raw-points-expired` | SECURITY | One line binds a shared table that has only rollups left. The other farm's writes and history are refused. |
| `long-database-comment-holds-a-writers-cores` | HANG | After six requests of 18 KiB, another sender gets 429 in 5 of 5 writes. |
| `one-stalled-body-shuts-out-the-others` | HANG | One stalled body of 24 MB, on 512 MiB: 429 in 17 of 17. |
| `finish-refuses-history-behind-a-new-retention` | PROMISE, minor, from 8f8adabe | The finish has history refused where the middle tier is veiled: for 0.2 s, or while its rollup is paused. |

## What held

- The raise mended three top windows that the release had got wrong, one of them with an addition pending.
- 238 families of three tiers, with retentions, deletes, clearings and pauses, were rolled and finished. No value changed. Only paused ones lost `wholeUntil`, and one was refused.
- Three busy tiers were exact after 252 late points, corrections and deletes among 608,000 points. There were slow uploads, killed leaders, and one roll. The release passed that run too, so it says little about the fixed race.
- Of 20,800 random statements after widened deletes with no undo window, a third by scoped tokens, 17,185 were right and the rest refused. With the default window, 17 of 4,800 were wrong, which is the first find.
- 288 statements over long subqueries equalled the direct ones, also in falling order and in a zone.
- 18 exports over HTTP/1.0, of up to 129 MB, had their announced length.
- One corrected series of 3 million points was exact on a reader of 256 MiB.
- Of 50 odd bodies and statements, only one kept a core after its client left.
- A token that kept taking the scope's lock delayed another's new tables by at most 0.24 s. Sixty stalled bodies, direct or through a reader, refused nobody.
- A damaged record of revoked names locked no token out.

## Changed tests

I read the diffs of the tests of InfluxQL, deadlines, import, receipts and scopes. They are as strict, or follow a changed promise, apart from these:

- `expired_test.go` now accepts either of two times for the nearest `max`.
- `TestABegunTableCountsUntilAListingMustShowIt` went with its code. I did not check that the lock's tests cover a write in doubt.

## Leads, from reading unless stated

- `thoseThatDiffer` compares an outdated window only with raw rows. With those gone and the middle tier veiled, a scope may get an empty answer in place of a refusal after an undo.
- An idle sole writer records a revocation only once some credential is used (seen).
- `import --precision ms` of a file in seconds still lands in 1970.
- Whoever followed the release's advice of `X-Request-Start` loses that protection silently. The changelog must say so.
- Not tried: real proxies, real exports of InfluxDB, the client's failover, revocation through a restore, and scopes competing for queries' memory.
