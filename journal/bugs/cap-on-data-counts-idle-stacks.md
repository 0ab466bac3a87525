# A capped writer ran out of memory in one run of its test

**Found** by a run of all tests beside other work.

**How it showed.** The writer of `TestStalledClientsOfHugePagesFitInAGibibyte` died with "cannot allocate memory". That was not seen again, so the causes below are those of its thin margin.

**What the cap counts.** The test caps `RLIMIT_DATA`, which the writer does not know of. A test program links C, so each of its 50 threads on 32 cores maps 8 MiB of stack, which it hardly touches. That is 400 MiB of the cap. The released program has no C.

**Causes**, from heap profiles and the collector's trace.

1. A watch of a large event took about twice what it was charged. Its list of files and its JSON both grew by appending, and a stalled client kept the list as well as the bytes.
2. A listing grew a list of 1,000 deletes for each file, only to swap it for a shared one. That was 85% of all that the writer allocated.
3. On a crowded machine a collection can end seconds late. All that is made meanwhile passes for alive, and the collector's setting followed a whole collection later still. One trace of `TestAFloodOfBatchesOfSmallChangesFitsInTwoGibibytes` went from 183 to 876 MB within a collection, and to 1,377 before the next found 205 alive.
   The brake for late collections went by the limit on memory, which for this writer is the machine's.

**Fix.** The lists and the JSON begin at about their size, and a watch lets go of an event before it sends it. A listing has one list to work in.
Work waits for a collection once the heap is past the collector's goal by half of it, and by at least 128 MiB. The collector's setting is also renewed by the budget's look, ten times a second.

**Measured** with `GOMAXPROCS=32` on 32 cores, at load averages of up to about 290. The figures are the most MiB that the writer had mapped, sampled every 50 ms. The tests are unchanged, and no others have such a cap.

| Build | Stalled clients, cap 1,024 | Small changes, cap 2,048 | Compressed batches, cap 2,048 |
|---|---|---|---|
| Before | 940, 944, 960 | 1,000, 1,165 | 834, 1,105 |
| The listing's list alone | 916, 940 | | |
| And lists and JSON of the right size | 856, 896, 929 | | |
| And events let go | 809, 832, 853, 860, 892, 893 | 979, 1,076, 1,077, 1,094, **1,895**, **1,979** | 1,130, 1,174 |
| And the brake and the setting | 757, 796, 849, 852, 861, 901, 916 | 914 to 1,288 in twelve runs | 928, 1,158 |

So the least margin of the first test went from 64 to 108 MiB, and its median from 80 to 172. The least of the second went from 69 to 760.

**Wrong guess.** The listing's garbage was the lead, but it is made slowly and before the peak, and by itself gained next to nothing.

**Left.** A writer with no limit may hold 258 MiB of replies, and has 128 MiB for garbage. With the stacks, that still comes to about 900 MiB. A smaller share would refuse more replies on every such node, for the sake of a cap that counts what is not memory.

**Measured again**, on four crowded cores, with a build that took them for 32 and so had as many threads. All 29 runs passed. Eight plain ones mapped 761 to 845 MiB. In 21 more the writer was paused for up to 2 s every few seconds, and mapped 740 to 973.
About 100 MiB are alive at the peak. A late collection counts up to 260 as alive, and the brake then lets the heap reach about 550, which would pass the cap. So the test can still fail. A tighter brake would make work wait more often on every node, and was not tried.

**The test since then.** It starts the writer with a limit of 1 MiB on stacks, so that 50 threads map 50 MiB and not 400. The cap is still 1 GiB. On 32 cores that leaves the heap 350 MiB more than it had, which is about what it always had on two.
Three runs on four cores mapped at most 351 MiB. It was not tried under pauses again.

**Cost.** Each JSON reply is measured before it is written. Work can wait for a collection on a node of any size.

**Tests.** `TestAListingMakesNoListOfDeletesForEachFile` and `TestWorkWaitsForALateCollectionFarBelowTheLimit`. The sizes of the lists and the renewal of the setting have only the measurements above.
