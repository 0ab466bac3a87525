# A new connection waited behind a flood of refused streams

**Found** by its authors (models), as the cost of [the strangers' turns](connections-that-wait.md).

**Cause.** All connections with no admitted request stood in one line, and a handshake needs several turns.

**A wrong guess.** An earlier note held that a new connection cannot be put first, since it has shown no credential either. But the others have shown something: dozens of requests that were not admitted.

**Fix.** In a crowd, a connection with over 32 such streams takes its turns in a line of its own.

**Not shown.** This was tested only in fake time, where the wait behind 300 such connections fell from 14 s to none. A flood that keeps opening connections still has their first turns in the common line. `--probe-listen` has since given probes a port of their own.

**Cost.** One more stranger is parsed at a time.

**Test.** `TestANewConnectionDoesNotWaitBehindThoseWhoseStreamsWereRefused`.
