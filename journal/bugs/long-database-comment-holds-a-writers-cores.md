# A long database comment held a writer's cores

**Found** by a tester of the fixes. A name of 4 MiB and 100,000 changes of section, 18 KiB as gzip, shut out every other sender. It is a twin that the fix for long table names missed.

**Cause.** Each change of section spelled the whole name as an origin before its length was checked.

**Fix.** A comment whose name no bucket could have makes the section unknown. For the whole kind, the parser asks after every 64 KiB whether its client still waits.

**Cost.** None.

**Test.** `TestNoDoorIsAskedAboutASectionThatNoBucketCanHave` and `TestAParseEndsOnceNobodyWaitsForIt`.
