# What the fixes of level 8 cost the main job

`keelson bench windows due-crash --realistic --writers 5 --feed C --files 0 --window 20s,40s` ran three times on each build, in turn, on an idle machine with 32 cores. The new build was 4d93ea0a, which has the fixes of sums, orders, regions and senders, and not the later ones of the lead.
Every answer was checked, about 400,000 in each run, and none was wrong. Each cell has the three runs in order.

| | ad291e16 | 4d93ea0a |
|---|---|---|
| A window is whole, median, in ms | 393, 314, 446 | 610, 437, 407 |
| The same, worst | 477, 346, 489 | 709, 487, 542 |
| Through a crash, first tier, median | 515, 509, 570 | 525, 484, 533 |
| The same, worst | 712, 553, 594 | 624, 556, 597 |
| Through a crash, second tier, median | 570, 663, 610 | 683, 581, 620 |
| A write, median | 219, 212, 213 | 215, 212, 208 |
| Writers' ns for a point | 2,241, 2,142, 2,112 | 2,287, 2,126, 2,022 |
| The leader's peak of memory, in MiB | 3,083, 3,015, 3,121 | 3,431, 3,351, 3,419 |
| A delete through a crash, median | 227, 236, 266 | 308, 332, 285 |

The processor time and the gap through a crash are unchanged within the spread. Three figures are worse, and none was traced: the leader's peak by a tenth in every run, a delete through a crash by about 70 ms, and the worst calm window in every pair.
The new build also checked 7% fewer answers in the same time. A median here is of three windows, so the times are rough.
