# Reads of the bucket used up a writer's open files, and it exited

**Found** by a tester (a model), after [the fix for uploads](uploads-use-up-the-open-files.md): `queries-use-up-a-writers-open-files` and `rollups-use-up-a-writers-open-files`.

**How it showed.** Under a limit of 1,024 files, four to eight queries of a table of 1,500 small files took every descriptor of the leader, which exited when it could not open a segment of its log.
Rollups of eight tables with a backlog did the same to each leader in turn.

**Cause.** Each query or job reads up to 256 objects at once, each over its own connection, and nothing bounded their sum. The pool of idle connections could hold 256 more, whatever the limit.

**Fix.** Reads under way get a sixteenth of the limit, and idle connections a 64th. The database's reads and the node's own queue apart, each for three quarters of that share, so neither
waits behind all of the other's. Keys under `_keelson/` never wait.

**Cost.** Reads past the share wait, in order, for as long as their callers do. Under a limit of 1,024, queries have 48 reads at once: at 0.2 s a read, none of the case's eight ended within its 25 s,
and at 0.05 s four clients got 62 answers in that time. The systemd unit's 65,536 allows them 3,072. Reads that hang hold their slots, so wide queries of a folder that hangs can delay those of other tables: one under a limit of 1,024, and twelve under 65,536.

**Later.** [Copies](copies-use-up-the-open-files.md) got a share too, and [the queries of different tables](queries-share-few-read-slots.md) take turns.

**Test.** `TestReadsHaveASixteenthOfTheOpenFilesAndNeitherKindHoldsUpTheOther`.
