# A batch of first commits left a foreign table open to points

**Found** by a tester (a model) of the clients, on real processes.

**How it showed.** The ingest right began a table with a batch of well over 64 commits of foreign files. Points for that table then got 204, and could never be queried. If the commits named their schemas, 64 sound ones were refused.

**Cause.** A writer announced all changes of a batch before it proposed any, and a table remembers only its last 64 announcements. The first change to land had been forgotten, and so passed for the database's own. Single commits that came at once could do the same.

**Fix.** A writer has at most seven announced and unanswered changes for each table. The others wait for a turn, look again, and mostly find the table begun. One note for a whole batch would have needed a new level, and would not have covered single commits.

**Cost.** A change that begins a table is proposed apart from its batch.

**Test.** `TestATableThatManyForeignChangesBeginAtOnceTakesThemAllAndNoPoint`.
