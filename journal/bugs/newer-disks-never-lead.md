# Newer disks that are put back after a halt never lead

**Found** by a tester (a model): `newer-disks-put-back-never-lead`. **It is not fixed.**

**How it showed.** Four of five disks were rolled back in an outage of the bucket, which then returned. The operator put the newer disks back, as the runbook says, and no writer led.

**Cause.** The history on the old disks has a higher term. The witnesses and the ledger name its ticks as saved, and cannot tell them from a client's changes.

**Tried.** A witness named no entry once the loss had shown. That passed 8 seeds in the simulator, and kept the witnesses clean on real processes.
But in four real runs of four the ledger named an entry of that history. A leader turns to the ledger whenever a follower is a little slow, and a bare majority needs it to save the halt itself. So the change was taken out.
A cure would have the records name the last client's change beside the last entry, which changes the rule by which a disk may vote.

**Test.** `TestNewerDisksThatArePutBackAfterAHaltLead` is expected to fail. The runbook says when a restore is needed after all.
