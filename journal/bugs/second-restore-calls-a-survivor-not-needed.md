# A second restore called a survivor's state needless

**Found** by a tester (a model): `second-restore-calls-a-survivor-not-needed`.

**How it showed.** It said that the bucket had all of it, and 100 plain commits were lost.

**Cause.** The survivor's index was below the new epoch's, so it seemed to lag.

**Fix.** The restore refuses a survivor that has files from after the end of its epoch, and names the `--to` that goes back to it.

**Cost.** None.

**Test.** `TestASurvivorThatAnEarlierRestoreLackedIsNotCalledNeedless`.
