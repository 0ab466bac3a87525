# A sweep that was held again was then released unasked

**Found** by a tester (a model): `held-again-after-a-release-is-called-never-saved`.

**How it showed.** An operator released the sweep before `take-back`, and held it again at once. A second release did not ask. After another restore, 5 confirmed points were called never saved.

**Cause.** One release ended all regard for the report, though a hold spares the objects that are still there.

**Fix.** While the sweep is held, the objects that were not taken back count for as long as they exist. A restore gives them a fate of their own, so that `take-back` names them and the release asks.

**A wrong guess.** The first fix passed half of the runs. In the others the sweep had found the objects between the two orders, so the checkpoint knew them, and they were not unlisted.

**A gap.** Another tester (a model) found `spared-objects-are-forgotten-by-one-more-restore`. The next restore's source still knew those objects as the sweep's finds, so they were not unlisted again. A restore now takes them from the last report too.

**Not chosen.** After another restore they are not added. The operator has given them up once, and the sweep may have taken the correction of any. Before that, `take-back` adds them as usual.

**Cost.** After a second hold, the release and a restore ask the bucket for each such object.

**Test.** `TestAnObjectThatASecondHoldHasSparedStandsInTheWayOfTheSweep`.
