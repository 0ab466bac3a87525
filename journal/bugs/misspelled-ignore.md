# A misspelled `--ignore` made its column a field

**Found** by a model that tried misspellings of each argument.

**How it showed.** The command exited with 0, and the column could be queried.

**Cause.** One file may lack a column that others have, so no file was asked for it.

**Fix.** The survey reads footers until each name has matched. If one never does, the files that would add a column to the table are refused. The others cannot be harmed by it, so a nightly adoption goes on after its writer has dropped the column.

**Cost.** Up to 16 more footers are read, or all if a name matches nothing.

**Test.** `TestAMisspelledIgnoreMakesNoField`.
