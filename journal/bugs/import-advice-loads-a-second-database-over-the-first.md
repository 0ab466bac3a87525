# The import's advice loaded a second database over the first

**Found** by a tester, with the case `import-advice-loads-a-second-database-over-the-first`. With `--as`, the first run stopped at the second database and advised `--from-line`. The second run saved that database over the first, and exited with 0.

**Cause.** A resumed run did not know which sections it had skipped, and every error got the advice.

**Fix.** Skipped pieces go through the same decisions as loaded ones, so a resumed run stops where the first did. A stop that no repeat gets past has no advice.

**Cost.** None.

**Test.** `TestAnImportSaysWhatBecameOfEachLine`, with `two into one, in two runs`.
