# The finish offers sound files for dropping

**Found** by a tester (a model), which throttled the bucket's uploads during `upgrade finish` on a converted cluster.

**How it showed.** The finish called each old file "unsound or cannot be read", and printed `drop-file --damaged` for it. The changelog said to run what it prints. That command takes the operator's word, and it dropped a sound file.

**Cause.** Every failure to read or rewrite a file got the same advice.

**Fix.** The command is printed only if reading the file has shown the fault to be its own. For an object that is gone it lacks `--damaged`, so that one which has been put back is not dropped.

**Cost.** The engine's own files report damage by no special error, so a damaged one is named with its cause and no command. The manual says what to do.

**Test.** `TestNoSoundOldFileIsOfferedForDropping`.
