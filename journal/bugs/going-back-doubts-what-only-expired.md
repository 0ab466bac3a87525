# Going back doubted rows that had only expired

**Found** by a tester (a model). The last release has it too.

**How it showed.** A restore went back past a mistaken retention, and gave up no point. InfluxQL then refused that time, though all its raw points were there.

**Cause.** A restore compared two states. A late point that has since expired leaves its trace only in the rollups, and here a rollup's own retention had taken those windows. So it doubted all that had expired.

**Fix.** It reads the commits in the archive from its source to the end, and keeps of those doubts only the times that some commit names. Refused commits count too.
It keeps every doubt unless it has read every entry. So it does on a copy, across a hole, a failed read or an undo, and across a restore that lacked a part of the archive or took its source from an earlier epoch.

**Cost.** A restore that goes back past any expiry reads every segment since its source.

**Left.** [A backup from before the archive's start](going-back-refuses-a-whole-raw-table.md) is judged as before.

**Tests.** `TestGoingBackPastAnExpiryAloneDoubtsNoRow`. `TestNoDoubtEndsOnTheWordOfAnArchiveThatLacksCommits` fails if a hole or a short archive is passed over.
