# The check of the last build

## After the last fixes

A model that wrote none of the fixes recorded clients in ten runs, seven on c6444722 and three on ff8ab00b. They had 123 episodes, 13 restores and four upgrades from 13e2537c, and compared 187,945 rows and 4,403 queries.
No confirmed data was lost, and no number was shown to be wrong. One needless refusal after an upgrade is now a known issue. The other flags were gaps of the checker or faults of the old release, or are among [the suspicions](suspicions.md).
Its cores were full, so it judged no times. It had no power cuts, wrong clocks, TLS or paged readers. One change to the product, ee255851, came after those runs.

On 764dfb8e, 154 of the 162 cases of eleven sets passed in one run. Five have [a set-up that is refused](cases-that-adopt-repeats.md). The other three are known issues: `full-bucket-frees-nothing`, `store-that-caps-versions` and `window-that-missed-its-turn-waits-for-the-backlog`.

## The wider check, of an earlier commit

A model that wrote none of the fixes checked commit 15b31779, as unchanged processes on one overloaded machine. It found no lost confirmed write and no wrong query result.

**Faults.** An earlier tester's checker recorded clients in six runs, three with 3 writers and three with 5. Their 158 episodes included kills, pauses, cuts, restarts, old and wiped disks, bucket faults, an upgrade and 7 restores. It compared 565,809 rows. Three runs had no or almost no undos, so deletion went on, and all 155 erasures that were judged held. Two restores lost 2 and 130 unarchived plain commits, as the manual allows. The checker caught 42 planted errors; 3 others had no place.

**Old data.** Each of the five releases wrote about 7,000 points, two tiers of rollups, a retention, deletes and a backup. This build converted or rolled each cluster as the manual says. Its answers matched a recount then, after further changes, after a kill of all nodes, and after restoring the old backup: 565,634 rows in all. The way back to each release worked.

**Rolling.** Two loaded clusters went from 13e2537c to this build, back, forth, through `upgrade finish` and through a restore. They had 29,618 confirmed points, 147 deletes, 54 undos and 45 restarts. All 2,196 comparisons of raw tables and rollups matched. The scripts for old data and for rolling each caught a planted error.

**Misses.** None was fixed during the check.

- ZONE3: when two of five writers died just after a bucket outage, `criticalZones` was empty for up to 5 s, though saves went on. A further run repeated it, and a control without the outage did not. The outage probably still counted against the survivors.
- IQL2: one of 8,677 queries that one table could answer was refused. It asked for 20-minute steps over expired, adopted points, with rollups of 15 and 20 minutes. Twelve plain variants and a replay did not repeat it. The cause is unknown.
- ZONE2: in 9 of one run's 47 samples, all within 7 s, a reader or compactor followed a writer of another zone. Overload may explain that, but it was not traced.
- The checker flagged 19 more InfluxQL refusals in one run. Each lay in a window that a `keep` or `widen` delete had touched, where the manual allows refusals. They were not proved necessary.

**Not judged.** Power cuts, wrong clocks, paged catalogs, changes of members, long bucket outages, memory limits, speed, the Go client, embedding, most access rules, and real object stores. The 10 s bounds on saves and rollups held, but finer timing proves little on that machine.

Another such model did the rest, on the same commit and a shared 32-core host.

## Cases

All 357 ran, 14 at once, at loads of about 120 to 350. 338 passed, including the one that needs nftables. The other 19 ran once more at loads of 35 to 170, beside other work rather than alone.

Ten then passed:

| Case | First | Second |
|---|---|---|
| `busy-leader-on-narrow-uplinks`, `more-changes-than-a-link-carries` | Set-up failed | Passed |
| `large-change-on-narrow-links` | 5 new terms | 0 |
| `deletion-beside-ingest` | 632 writes failed | 0 |
| `overwrites-of-one-key` | 1.7 a second | 1.0 |
| `query-after-a-repeated-backfill` | 15.8 s | 6.7 s |
| `many-fields-of-one-series-kill-each-leader`, `long-field-names-kill-each-leader` | No rollup | Passed |
| `large-expiry-stops-every-reader` | 21 s | 4 s |
| `watch-omits-what-an-added-file-hides` | Stopped at 600 s | Passed |

Nine fell short twice:

- Three have rows in the known issues: `full-bucket-frees-nothing`, `store-that-caps-versions` and `bare-majority-saves-nothing-without-the-bucket`.
- Five have no row. An adoption in their set-up is refused, [as intended](cases-that-adopt-repeats.md): `statistics-with-no-null-count`, `two-adoptions-at-once-let-the-earlier-file-win`, `adopt-after-going-back-adopts-nothing`, `adopt-straight-after-a-drop-adopts-nothing` and `undo-of-a-drop-keeps-a-second-adoption`.
- **`window-that-missed-its-turn-waits-for-the-backlog` had no row, and missed its 10 s in six of seven runs.** On the crowded host it took 33.2, 19.4, over 60, 8.0 and over 60 s. At loads near 50 it took 11.8 s, and 15.8 s with added tracing. Its control failed at load 273 (20.9 s), and passed at 58 (1.8 s).

## The README's commands

They ran in a fresh clone on two cores, with only Go on the PATH and the dependencies cached. `dev` printed its totals after 137 s, and both rollups matched what was sent.

**`go test ./...` failed**, after 768 s. 83 packages passed. `TestWhatIsLeftOut` expects `sh` on the PATH, and passes with it.

## Failover

`keelson bench --realistic` ran each build three times in turn, with five writers and one trial of each fault. Saves had 300 changes a second. The rollup had 5 s windows and 200,000 points a second, a tenth of the documented load.

| Milliseconds; load falling from 41 to 8 | This build | `13e2537c` |
|---|---|---|
| Save gap, crash | 47, 61, 51 | 48, 39, 49 |
| Freeze | 81, 93, 76 | 72, 78, 76 |
| Transfer | 42, 40, 42 | 48, 44, 44 |
| Rollup through a crash | 239, 339, 443 | 345, 226, 214 |

No answer was wrong. An earlier set, at loads of 45 to 157, gave rollups of 200–338 against 155–504, so these runs show no clear difference.

## Not reached

The late window's cause was not traced. Nothing was timed on an idle host or at full load.

## After the check

[The test that needed a shell](bugs/quick-tests-needed-a-shell.md) is mended. [The critical zones](bugs/no-critical-zone-after-an-outage.md) and [the late windows](bugs/missed-window-waits-for-the-backlog.md) are in the known issues, and the other misses among [the suspicions](suspicions.md).
