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
