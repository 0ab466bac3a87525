# The check of the last build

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
