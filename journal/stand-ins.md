# When a rollup may stand in for raw points

Models that tested the release showed eight ways in which an InfluxQL answer depended on the table that it was read from. All came from three guesses in the planner:
that a range may be widened, that the widest rollup has the most, and that a window which lacks no point has none too many.

An answer now has one meaning: each point of the range that some table still holds, and that was not deleted or dropped. `planner.Tiers` and `sufficient` decide which table can give that.

| Option | Outcome |
|---|---|
| Never read a cleared rollup for its source | It would fix three bugs with no new state. But an answer would shrink when raw points expire, which the manual rules out. |
| Refuse wherever no table is whole | After any restore that went back, and at the first window of any rollup that was added late, dashboards would stop for good. |
| Of two tables that are not whole, take the one that counts more | That is right if one holds a subset of the other. It is wrong for a late point under a cleared rollup, and nothing records that a rollup was once cleared. |
| Compare their totals, and refuse if they differ | Chosen. Equal counts, sums and bounds are strong evidence and no proof. The finer table is then read, and it is the later record. |
| Find kept and dropped windows in the remembered deletes, at each query | It needs no new level. But it decodes up to 100,000 records, and forgets. It is used once, at the raise to level 6. |
| Mark kept windows as sealed, or as not whole | The first closes them to writes, and the second stops `wholeUntil`. Both would still read them as a last resort. They got a timeline of their own. |
| Refuse every range that cuts an expired window | Nearly every long Grafana panel would fail. A statement with steps now loses only the cut step. |
| Give the rest of the range as one number, with a warning | Most clients hide warnings, and the number would be wrong. It is refused. |

The old planner took the widest windows first, and tried again with fewer rollups. That missed covers among windows that do not divide each other.
The new one finds any cover, and then widens it. A test compares it with a search of all sequences of windows.

`TestEachAnswerOfAHistoryIsARecountOrARefusal` plays 36 histories of writes, clears, expiries, deletes, drops, undos, reopens and a restore on real nodes.
Each point's value is another power of two, so a sum names the points that it counts. Its first version missed a planted bug that read surplus windows, since its deletes seldom took a point from a window that they cut.
Most now aim at a point, and it catches that bug. A run then had 13,911 answers, all right, and 2,289 refusals.
