# Quotes in comments held a writer's cores

**Found** by a tester, with the case `quotes-in-comments-hold-a-writers-cores`. A body of 256 KiB took 53 s to parse, and the time grew with the square of its length.

**Cause.** To find the end of a malformed entry, the parser tried the line of each later quote, and each try skipped all the comments that followed.

**Fix.** A try reads only the entry on its own line. A first draft also gave the parser a budget of bytes to read in vain. No text could be made to use it up: of two entries that begin on different lines, one is inside a string wherever the other is outside, so they cannot both run on. The budget was taken out again.

**Cost.** None.

**Test.** `TestQuotesInCommentsAreEachReadOnce`. `TestWorkAndMemoryFollowTheLengthOfAnyText` draws other texts of the kind.
