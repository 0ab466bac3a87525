# Nested subqueries with a calendar step cost the square of their depth

**Found** by a seeded fuzz of InfluxQL's parsing, which compares the bytes allocated for a text with those for one four times as long. It was the only one of 6,000 shapes to fail. The release has it too.

**How it showed.** A statement of 70 KB, with 4,400 nested subqueries and one `time(1mo)`, allocated 3.3 GB in 3 s. That comes before the limit on depth, and nothing can stop it.

**Cause.** To count the calendar's steps, each subquery was copied with all those inside it.

**Fix.** Only its `GROUP BY` is looked at.

**Test.** `TestCalendarStepsAreCountedWithNoCopyOfEachSubquery`. `TestParsingFollowsTheLengthOfAnyStatement` plays 1,000 other shapes. Tokens have no such fuzz, since one is refused by its length or its signature before anything is decoded.
