# A flood of batches ran a writer out of memory

**Found** by CI, where a writer died in `TestAFloodOfCompressedBatchesFitsInTwoGibibytes`, and by a tester (a model), whose
`flood-of-batches-of-small-changes` passed 2 GiB in 3 runs of 3.

**Cause.** The budget of 256 MiB counted bytes of body. A body is read into a buffer that doubles, decodes to as much as a hundred times
its length, and each change of a batch gets a goroutine. The gate on decoding had a place for each core, so on 32 cores it held nothing back.
The test's cap also counts about 300 MiB of threads' stacks. With 32 threads the writer mapped 1,391 to 1,791 MiB of its 2,048, by the collector's timing.

**Fix.** A request is charged what it holds at each stage: three bytes for each byte of body and 48 KiB for gzip; then its messages, elements and text in
place of the body; then 12 KiB for each change of a batch. Decoding is gated by memory, 128 MiB in the process, whatever the cores. Lists of strings
and maps are counted too, so one that cannot fit is refused undecoded. A small body that unzips to a large one now has the same minute to arrive.

With 32 threads the same test maps 900 to 1,010 MiB and has 580 resident, where it had 1,030 to 1,460. Its cap and load are unchanged.

**Not chosen.** Telling Go of the cap would have passed the test and left the bound as loose. One wait for a whole batch would save the goroutines, but not the decoded files.

**Cost.** A node refuses sooner: at about 85 MiB of bodies that are still arriving, or 19,000 waiting changes of batches. Each request is walked once more.

**Tests.** `TestARequestIsChargedForWhatItDecodesTo`, `TestALongListIsRefusedBeforeItIsDecoded`, `TestAFloodOfBatchesOfSmallChangesFitsInTwoGibibytes`.
