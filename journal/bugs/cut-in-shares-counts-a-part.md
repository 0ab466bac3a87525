# A range that cuts a minute of many series counted a part of them

**Found** by a tester (a model): 25,072 of 50,001 points, with status 200, on a node of 256 MiB.

**Cause.** The series did not fit one read, so they were read in shares. Each share made lines of its own, and the timeline told lines apart by pointer. One key then had several lines, of which the answer showed one.

**Fix.** The timeline compares keys, and a join gives a key that comes twice one line.

**Cost.** One comparison of keys for each line.

**Test.** `TestEveryWayOfCountingAgreesWithAMapOfPoints` draws memories so small that reads are split. `TestTheWaysOfCountingCatchPlantedBugs` puts the bug back and demands that it is found.
