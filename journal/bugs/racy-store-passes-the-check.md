# A store that checks and then writes passed the check at start

**Found** by its authors, who [measured it](../store-check.md): a store whose only gap is the reading of the body passed in 76 of 100 starts.

**Cause.** On a quick link, one racer's body had been read before the other's headers came.

**Fix.** A racer sends its headers, and its body 50 ms later. Against such a store on loopback, one race caught it in 100 of 100 tries, and in 20 without the delay.

**Cost.** 50 ms at each start of a writer or compactor. A store that reads the body first, and then leaves microseconds between its check and its write, can still pass: no client can widen that gap.

**Test.** `TestARacersBodyComesWellAfterItsStart`.
