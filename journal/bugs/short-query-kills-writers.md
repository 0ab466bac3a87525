# A gateway's token killed each writer with a short query

**Found** by a tester (a model): in `ingest-token-kills-writers-with-a-short-query`, 300 patterns in 6 kB took each writer past 1 GiB.

**Cause.** `/query` parsed the text before it asked for the right, and the parser compiles each pattern as it meets it. One such as `^\pL{990}$` takes 8 MB.

**Fix.** The right now decides before a byte is read. A caller that may not read gets 4 KiB, no core and none of the queries' memory, and only `CREATE DATABASE` is parsed for it. So its slow body holds no memory either.
For the others the patterns are weighed from their syntax before the parse, and charged or refused. Only the grammar tells a pattern from a division, so every stretch between two slashes is weighed.

**What went wrong first.** The first idea was a lexer that takes a slash after a name for a division. The parser takes `FROM policy /pattern/`, which would have passed it. Reading the parser also showed that it spells out the argument of `fill`, in quadratic time, and that a walk of the syntax skips the condition of `SHOW MEASUREMENTS`. Both are now bounded.

**Cost.** Each pattern is parsed once more. Patterns that expand past 32 MiB are refused.

**Tests.** `TestACallerThatMayNotReadGetsNoCoreNoMemoryAndNothingParsed`, `TestACostlyStatementIsAnsweredOrRefusedWithinTheNodesMemory`, `TestAVariableMayListEveryTurbineOfTheLargestFleet`.

The last of those guards against a fix that refuses too much, so it cannot fail without the fix. It was seen to fail, with that refusal, in a build whose limit was 8 MiB and which gave a long text no allowance. It passed with either change alone.
