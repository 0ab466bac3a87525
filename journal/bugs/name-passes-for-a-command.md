# A table's name passed for a command on the status page

**Found** by a tester (a model), in a browser.

**How it showed.** A name that held a command in backticks had that offered as one to copy, and the real command was cut in two. Two spaces in a name became one, so the offered command failed.

**Cause.** The page finds commands by their backticks, and a message took names and errors as they were. The browser also folded white space.

**Fix.** Every string in a problem's message is printed with `\x60` for a backtick, unless it is marked as Keelson's own advice. A suggested command escapes backticks as a shell reads them. The page keeps white space.

**Cost.** None.

**Test.** `TestANameOnThePageNeverPassesForACommand`.
