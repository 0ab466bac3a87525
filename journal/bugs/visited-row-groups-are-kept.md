# A read kept every row group of a file until the file ended

**Found** by a tester (a model), as `delete-from-a-large-original-kills-each-writer`.

**How it showed.** One delete from an adopted file of 116 MB took each leader in turn past 512 MiB.

**Cause.** The tester suspected that the copy outgrows its original. A profile showed 1 GB of row groups that had long been written. The reader made a list of a file's groups before it fetched the first, and that list kept what each had fetched and decoded. Every read of a large file did so, though an adopted file's groups keep the most.

**Fix.** Each group is made when its turn comes. A lone writer's peak fell from 1,071 MiB to 356.

**A twin.** `backups copy` of the same file still peaked at 561 MiB. It gathered the whole copy in a buffer that doubled, and uploaded it after the executor had given its memory back. It now copies in parts that follow the node's memory, uploads each as it ends, and peaks at 374.

**Cost.** A large file's copy is several files. The parts of a copy that fails are left to the sweep.

**Tests.** `TestARowGroupThatWasVisitedIsNotKeptUntilItsFileEnds` and `TestALargeFileIsCopiedInPartsThatAreUploadedInTurn`.
