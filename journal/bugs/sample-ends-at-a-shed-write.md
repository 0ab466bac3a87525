# `keelson dev` ended when a write of its sample was shed

**Found** by a developer (a model) who paused the processes of `e2e` again and again.

**How it showed.** `TestEachQueryOfTheDashboardShowsTheSampleData` failed with 429, "this writer is overloaded". `keelson dev` sets up its sample with the same code, and ends on its error.
By then it has set the rollups, so a second start takes the sample for complete.

**Cause.** The sample tried each writer once. A machine that is short of CPU starves all of them together.

**Fix.** A write of the sample's past that is shed is sent again every 250 ms, within the two minutes that the start may take. The live feed still drops what no writer takes.

**Cost.** On a machine that is always starved, the start fails after those two minutes, and not at once.

**Test.** `TestOnlyAWriteThatWasShedIsSentAgain`. Under bursts of pauses the dashboard's test failed in 1 run of 6 before the fix, and in none after. Under steady pauses it had failed in 2 of 3.
