# Late windows queued for memory that nobody used

**Found** by a model that read the traces of a collapse, in which a window took 101 s to be whole. It has no small case.

**Cause.** An addition set aside 128 times the bytes of all newer files, merges included, so about two ran in a cluster. A revision from a fold needs no memory, but first waited for an addition that then declined.
A warm fold reserved 16 times what it read. On a small writer, one job of a backlog could leave a live window too little of the pool, and an executor without `Grows` ran one such job at a time.

**Fix.** An addition takes memory as it uses it, and has it set aside only once it has found none. The planner goes straight to the fold if the unmerged late files already have too many rows.
A warm fold reserves its reads and half its size. A live window's first job may use all of the pool. A small job of an executor that cannot grow is first tried with a 32nd of the pool, which doubles when it proves too little.

**Wrong guess.** To let a live job go first even in the turn that had just offered a backlog's gave each table two jobs a turn, and a small table waited 7 s behind twenty others.

**Cost.** An addition that finds no memory reads its late files twice. A backlog wastes up to four rounds of small jobs in an hour.

**Left.** An executor with no abilities may heed no budget, so its jobs still set aside 16 times their inputs. So do the additions of one without `Grows`. The gain was not timed by itself on real processes.

**Tests.** `TestAnAdditionTakesMemoryAsItUsesIt`, `TestAnAdditionSetsMemoryAsideOnlyOnceItHasFoundNone`, `TestALiveWindowWaitsForTheMemoryOfNoBacklog`, `TestABacklogOfSmallWindowsRunsAsWideAsAnExecutorThatCannotGrowAllows`.
