# Lanes for queries

A reader admitted queries whatever they cost, and its benchmark did not show what that does. `dashboard-mix` asked for one field of one table, on readers with no limit on memory.

## The benchmark

It now has all fields, a second table with four series for each turbine, rankings, lone maxima, alerts by site, windows that are made late, bursts of rules and clients that give up after 5 s.
`--multiples` offers the mix several times over. Each mean is checked. Of a site's maxima one row is, and of the turbines that a ranking leaves out, one.

```sh
keelson bench dashboard-mix --small-readers --writers 1 --readers 1 --files 0 --gateways 35 --history 1h --settle 3s \
  --reader-memory 1024 --duration 20s --queries 80 --alerts 160 --multiples 2,4,10
```

That is a quarter of the fleet, on a reader of two cores and 1 GiB. Everything else shared two more cores.

## The design

[The manual](../docs/internals/queries.md#under-load) has it. These are the choices, and what was tried.

- **The cost is forecast from the listing.** To learn it for each shape of statement would need no model. But one shape costs 1 ms with its result cached and 1 s without, and the lanes would depend on timing.
  The forecasts were within a factor of four of the measured time for every kind of query that costs over 2 ms. A tag that is not the stripe's may pick one series or half of the table, so the directories of eight files are asked.
- **Five lanes, and not two.** In two, a hundred series wait behind a scan of a minute.
- **A query that waits for another's result has no place.** Its forecast is nothing, and 400 viewers of one slow report would otherwise fill the cheap lane.
- **The first limit was 4 ms.** Alerts by site then counted as cheap, and were refused as often as those of one turbine.
- **Lanes that each shed only for themselves were not enough.** At four times the mix, half of the alerts by site were refused and no ranking was, though one ranking costs ten of those. So a lane runs one scan while a cheaper one refuses.
- **Scans had a third of the cores.** With both of those, ten times the mix got 654 answers a second where four times got 851. On a reader they now have a ninth when cheap queries want the rest.

## What it gained

These are three runs of that command with each build, in turn. The later build has the lanes, the cache's changes, the lone extremes and the plain tags. No answer was wrong.

| Offered a second | Answered: before | After | Alerts of one turbine within 1 s: before | After |
|---|---|---|---|---|
| 480 | 480, 480, 480 | 480, 480, 480 | 100% | 100% |
| 960 | 485, 550, 522 | 887, 904, 898 | 40, 48, 47% | 100, 100, 100% |
| 2,400 | 308, 394, 496 | 939, 1,032, 1,268 | 12, 15, 19% | 40, 44, 54% |

At 480, where both answer everything, a core gave 294, 312 and 339 answers a second before, and 333, 394 and 396 after. The rest of the gain comes from refusing the dear queries.
At 2,400 the cheap lane alone is offered about 1,900 a second, which does not fit. The p99 of its answers is then 2.2 to 2.9 s, since a line must stand for 2 s to count as an overload.

One run of the last build, on a busy machine and with no stretch of 480 before, answered 861 and 832, with 99.9 and 33% of those alerts in time.

Each change has one run of its own case, before and after.

| Change | Figure | Before | After |
|---|---|---|---|
| Long footers | Requests for each repeat | 54 | 0 |
| The cache | Requests for each answer: in the first round; later | 0.21; 0.13 | 0.14; 0 |
| A small group is taken whole | The same, in the first round | 0.14 | 0.04 |
| Lanes | Rules in time beside 400 viewers; reports answered | 0%; 513 | 100%; 465 |
| Lone extremes | Processor time; that as a multiple of the summary's | 37.5 ms; 7.3 | 10.9 ms; 2.3 |
| Plain tags | Share of the mix's profile that the second test took | 1.9% | Not measured |

## What is left

- Nothing here was measured at the full fleet, or with a bucket that takes time. The highest load was about three times what the reader can now answer, since the load had only two cores.
- The profile of the mix is flat: allocation and collection take 26%, listings 6%, and a ranking's evaluation about 15%. A refusal costs about a quarter of a millisecond, most of it in HTTP.
- Viewers of one ranking share its slices, and not its evaluation. A tag that is not the stripe's still lies in every stripe, and a window that is made late is not cut at the stripes.
- Two scans of minutes fill the dearest lane of a reader with two cores. Another of over a second then waits, and is refused after 30 s.
- `SHOW` is not costed, and stays in the cheap lane.
