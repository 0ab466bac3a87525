# A capped writer ran out of memory in one run of its test

**Found** by a run of all tests beside other work. **It is not fixed.**

**How it showed.** The writer of `TestStalledClientsOfHugePagesFitInAGibibyte` died with "cannot allocate memory".

**What was measured.** The test caps `RLIMIT_DATA`, which the writer does not know of. In four runs each on 32 cores, this build and e84d8eeb had about 50 threads, peaks of 424 to 482 MiB resident, and 851 to 925 of the 1,024 MiB mapped. So the margin was as thin before.

**Likely cause.** The cap counts the 8 MiB that each thread reserves for its stack, which is about 400 MiB here. A few more threads, or a late collection, take the rest. `hiding.Annotate` makes much of the garbage, since it grows a list of 1,000 deletes for each file.

The test is unchanged. A cure would reuse that list, or cap resident memory in a way that someone has checked to be as strict.
