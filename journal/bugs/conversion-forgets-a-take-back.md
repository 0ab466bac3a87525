# A conversion forgot the points that awaited a take-back

**Found** by a tester (a model), who suspected it.

**How it showed.** A cluster at level 3 was restored, and converted before its `take-back`. It lacked 10 confirmed points, and `job release-sweep` let their objects go without a question.

**Cause.** Only level 4 marks a take-back that has yet to run, and the absence of that mark was read as its end.

**Fix.** The objects that an older restore left count until the sweep is released, so that command asks first.

**Left open.** The conversion does not refuse. That release's take-back commits new files under new ids, so nothing shows whether it has run, and a refusal would also stop the clusters that have run it.

**Test.** `TestTheObjectsThatTheThirdReleaseMayNotHaveTakenBackAreCounted`.
