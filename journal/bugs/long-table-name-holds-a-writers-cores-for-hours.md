# A long table name held a writer's cores for hours

**Found** by a tester, with the case `long-table-name-holds-a-writers-cores-for-hours`. A name of 8 MiB, which is 8 KiB as gzip, was never answered. Six such requests shut out every other sender.

**Cause.** The door looked up the table's policy before it checked the name, and the search for a pattern built a string for each of its prefixes.

**Fix.** The parser refuses the name before any door or map sees it. The search starts at the longest name that a table can have, since `Node.Policy` is public too.

**Cost.** None.

**Test.** `TestNoDoorIsAskedAboutANameThatNoTableCanHave`.
