# An import in seconds landed in 1970

**Found** by a tester, with the case `import-in-seconds-lands-in-1970`. A file for `influx -import` was saved within one second of 1970, with exit code 0.

**Cause.** `--precision` defaulted to nanoseconds, and nothing looked at the times.

**Fix.** Without that flag, a time that is plausible only in a coarser unit stops the load before its piece, and the message names the unit. A file with the head of `influx_inspect` is always in nanoseconds, and is not checked.

**Cost.** A file with true points in early 1970 and no such head needs `--precision ns`.

**Test.** `TestAnImportSaysWhatBecameOfEachLine`.
