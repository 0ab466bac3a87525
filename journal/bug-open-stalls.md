# Three stalls of maintenance that are still open

The journal had admitted each. A developer (a model) reproduced them in fake time, and each has a test that is expected to fail. None loses data, and `status` names the job.

**A key that no writer may seal stops all maintenance from the next takeover on** (`TestAKeyThatNobodyCanSealHoldsUpOnlyItsOwnWindow`). Every gate puts the new term into the head, and
the promise is that the bucket then refuses an older term's uploads. A denial is no proof of that: it may be lifted, and the old leader may have other rights. So the work can go on only with a weaker
promise, or with a head for each table.

**Four large jobs whose executor hangs hold up their kind for ten minutes** (`TestFourLargeJobsThatHangHoldUpNoOtherTable`). They hold all of the pool's memory. To lend it out again would turn a
slow executor into a crash. To end them sooner would keep an executor that computes for a minute in silence from ever landing one under a backlog, and a patience that grows ends where it is now.
Neither was built. A call that hangs on one writer only, or only once, is already ended by a trial.

**A leader leads on if only its own uploads fail, and only once they are stored** (`TestALeaderWhoseUploadsAloneAreNotStoredGivesWay`). A trial offers up to 1 MiB under a condition that cannot hold. A fault
on all of a writer's writes shows in its witness, and a denial shows in the trial. What is left is a fault of the data's folder alone that comes after the condition, or one of bodies over 1 MiB. To
find it, a trial must store objects. To hand over without one would send the lead round whenever all writers share the fault.
