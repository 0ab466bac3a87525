# Points out of order: gaps behind the front

## The problem

Two minutes of backlog of feed A took 17 s or more, where the release took 5 to 7, and read each stored byte four times or more. A log of the jobs showed why. A merge takes some of a slot's flushes,
so a series has holes in a merged file that another file fills. No order of whole files then keeps every series in order of time. The tally knew only each series' latest time, and took every cell behind that for a doubt.
The doubts outgrew their room, 1,500 series were spoiled, and their repair took 15 of the job's 17 s. That run read 6.6 bytes for each that was stored.

On separate machines at 7 million series, the same cause made a loop. Refused posts were sent again after later ones, their doubts took the cores and held up the collector, and more posts were refused.

## Options

| Option | Outcome |
|---|---|
| Count files by their start | Not built. One late point would bring a flush's fresh ones forward, and holes would remain. |
| A bitmap of the window for each series | Not built. It is exact only if points keep to a grid, and each border between two batches would be a doubt. |
| Keep every time until no later file can overlap it | Not built. A minute of feed C has 118 million. |
| Keep the gaps that are wider than the usual step, shared among the series of a page | Chosen. A gap is only ever a time that is known to be empty, so a wrong guess at the step costs a doubt and never an answer. |

A post that was saved twice is still a doubt, since only its values can show whether it overwrites. Doubts now lie with their stripe, and stripes are compared side by side.
When they fill their room, the reading stops to settle them, where it used to spoil every further series that had one.

## Figures

These are single runs on a busy machine, each just before and after one change.

| Change | Measured by | Before | After |
|---|---|---|---|
| Gaps | `keelson bench drain`, 50 gateways of A: seconds; bytes read for each stored | 17; 6.6, for two minutes | 2.8; 1.03, for three |
| A job gets 16 times its inputs in memory at once, in place of half of them | The same, with three minutes of 30 gateways of C | 7.3; 1.6 | 2.7; 1.13, with less other load |
| Series with no step keep only long gaps | `BenchmarkFronts`, points at random times: ns a point; bytes a series | 135 to 160; 202 | 8 to 22; 66 to 96 |

The first version took the shortest distance for the step, whatever the series. Of points at random times it then kept nearly every gap, which no feed of the lab would have shown.

In `BenchmarkDisorder`, a fold with 30% of its posts 1 to 3 s late reads each file once, and took 28 to 30 ns a point of feed A where one in order took 24.

### Posts that are saved twice

On separate machines the loop was gone, but a few such posts in a hundred filled the link to the bucket. Each flush has series of every stripe and of many cohorts, so each doubt had all flushes of its seconds read again.

| Option | Outcome |
|---|---|
| A checksum of each series' recent posts, so that a copy needs no read | Not built. Half a minute would about double the memory of feed C, and it fails where two posts of a series share a flush. |
| Keep the last seconds' files in memory | Not built. It spares the link, and not the cores. |
| Record when each row group had each value of the stripe tag | Chosen. With 3% of 70 gateways' posts saved twice, reads fell from 2.45 to 1.45 for each stored byte, and A's time from 54 to 33 ns a point. |

### Beside the release

`keelson bench drain --realistic` ran in turn with the release (79c5c2f), three times each, on an idle machine, before the last change above. The full feed went on beside it, with a compactor.
Ten minutes of backlog did not fit in a run of 71 s, so each target is cut in proportion. The bytes include the leader's checks of merges. No answer was wrong.

| Backlog; writers | Seconds | Read for each stored | Worst live window | The release | Target |
|---|---|---|---|---|---|
| Three minutes of A; three of two cores | 5.1, 6.3, 6.3 | 1.02 to 1.14 | 0.45 s | 8.1, 10.2, and over 35 | 7.5 |
| Two minutes of A; one of eight cores | 2.4 each time | 1.18 to 1.49 | 0.77 s | over 20 each time | **1.7** |
| One minute of C; three of two cores | 11.2, 12.9, 16.1 | 1.12 to 1.16 | 0.70 s | over 39 twice; one load did not end | **7** |

## What is left

- **Feed C misses its target,** and was not run on eight cores. Its sums take an estimated 7 s of a core for each minute, and the same two cores ingest, begin the live fold and check merges. The profile is flat.
- **A repair takes about a microsecond a point,** on one core. A backlog in which most series are overwritten with other values is still slow.

## Feed C, once more

At `d74177fe` a minute of C took 12.3, 13.2 and 15.1 s on two cores. The target of 7 s allows 119 ns a point for all that those cores do, the live feed included.
In a profile of a smaller backlog on a busy machine, decoding took 22% of the writer's time, summing 17%, and finding the series 7%. No function of either took more than about 3% by itself, so nothing was changed.
