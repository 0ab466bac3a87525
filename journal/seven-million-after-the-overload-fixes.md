# Seven million points a second, before and after the fixes for overload

`keelson bench peak --realistic --writers 5 --feed C --gateways 500 --window 20s,40s --queries 200 --files 0 --rate 20 --windows 1 --trials 1` ran three times on each build, in turn, on an idle machine with 32 cores.
The new build was 2dad36c7, which has the fixes for writers and readers under overload and the longer wait for a silent leader. No answer was wrong, of 5.5 million. Each cell has the three runs in order.

| | ad291e16 | 2dad36c7 |
|---|---|---|
| Write p99 in the worst stretch, ms | **27,583**, 822, 657 | 783, 874, 829 |
| The latest window of either tier, ms | **76,753**, 1,776, 1,651 | 1,931, 2,865, 1,726 |
| Terms, for three faults | 3, 3, 3 | 3, 3, 3 |
| The leader's peak of memory, MiB | 18,321, 11,834, 11,696 | 7,720, 6,401, 6,917 |
| Writers' ns for a point, in calm | 1,614, 1,514, 1,080 | 1,291, 1,246, 1,223 |
| The same, after the three faults | 1,173 (collapsed), 1,665, 1,559 | 1,430, 1,285, 1,262 |
| The save gap of a crash, ms | 112, 235, 121 | 220, 233, 217 |
| A delete through a crash, ms | 484, 421, 500 | **704, 784, 790** |
| The save gap of a freeze, ms | 535, 319, 199 | 392, 481, 354 |
| A delete through a freeze, ms | 1,368, 495, 579 | 966, 797, 699 |

The release collapsed in its first run. That run was also the only one to begin on memory that had never been touched, so this does not show that the new build survives such a start.
What it shows is that the faults no longer leave more writers folding: the leader's peak is two fifths lower, and a point costs after them about what it did before.

A crash was meant to cost nothing more, and a delete through one took about 290 ms longer in every pair.

## A slowdown

`keelson bench slowdown --realistic --writers 5 --feed C --gateways 500 --window 10s,30s --windows 3 --queries 200 --rate 20 --files 0 --patience 40s` then ran in turn on ad291e16 and 9012178c, with the new harness for both.
That is the full load of the machine, where the aim of 10 s is for 70% of it. **Three of the six runs were cut off at 200 s and gave no figure: two of the new build, and one of the release.**
The machine's host withheld cores during those, and nothing shows whether they had collapsed. No answer was wrong in the others.

| Run, in order | Seconds of cores withheld | Normal again | Writers' cores: before; after | Their memory in GiB | Write p99 | Terms |
|---|---|---|---|---|---|---|
| ad291e16 | 210 | 34 s, with 3 windows never whole | 18.8; 19.8 | 67; 63 | 51 s | 3 |
| 9012178c | 140 | Cut off | | | | |
| ad291e16 | 1,185 | Cut off | | | | |
| 9012178c | 475 | Cut off | | | | |
| ad291e16 | 22 | Not within the 40 s that are watched | 9.5; 19.7 | 40; 89 | 22 s | 0 |
| 9012178c | 19 | 17 s | 9.6; 12.2 | 21; 27 | 13 s | 0 |

So the one quiet pair shows the loop weakened and the aim missed. It needs a longer limit, and the load that the aim names.
