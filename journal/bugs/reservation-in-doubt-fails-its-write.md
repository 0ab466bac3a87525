# On slow disks, a moment without a majority failed the writes that were under way

**Found** by CI on a machine with a load of over 100: `TestSlowDisksOnEveryWriterShedNoIngest` lost 5 of 47 writes, where it allows a tenth. [The order of writes](abandoned-write-lands-late.md) caused it.

**Cause.** A node gives up on what it has sent once that is 2 s old and it hears no majority. With syncs of 350 ms on starved cores, most changes are nearly that old, so one pause of a second put them in doubt.
A commit in doubt is repeated. A reservation was not, and failed its flush: three of the five. One more was shed as overloaded, and one took over the client's 7 s.

**Fix.** A reservation in doubt is made once more, if the node hears a majority again within 300 ms.
The first try repeated it in any case. That broke `no-majority-is-not-refused-at-once`, since the second attempt waits 1.5 s of its own.

**Cost.** A write that is under way as the majority goes gets its 503 after 1.8 s, where it took 1.5. Later ones are refused as before.

**Left.** A write needs two rounds of the log, so on such disks it takes twice as long as it did. With three such clusters on two cores, 9 runs of 9 lost none, before this fix too.

**Test.** `TestAReservationInDoubtIsMadeOnceMore`.
