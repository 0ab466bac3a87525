# Connections held memory that nothing counted

**Found** by a tester (a model), beside [the large headers](headers-and-health-checks.md). e50b777 has it.

**How it showed.** 10,000 HTTP/1 connections with 16 KiB of unfinished headers took a writer to 3.5 GiB, with no credential. Silent connections, unfinished
handshakes and idle HTTP/2 connections held less each, and had no bound either.

**Cause.** Every budget began in a handler, and net/http parses headers before it calls one.

**Fix.** The listener wraps each connection, below TLS. While a connection has no admitted request, the `lobby` charges it the most that its bytes could take.
A full lobby closes connections and refuses none, so whoever fills it keeps nobody out. It goes by bytes times seconds, summed over a host. Those that once had a request admitted have a budget
of their own, so a flood with no credential closes no client's idle connection. A peer's link leaves the lobby when it is accepted.

Headers can come in the same TLS record as the request before them, where they are not counted. A stranger's count is therefore never reset. Any other connection is charged
for the largest headers when net/http reads under its short deadline.

**Wrong guesses.** Closing the oldest first: a flood of large headers then leaves a handshake only a moment. Closing the largest first: a silent flood then closes every handshake.
Pausing the reads of large strangers saved too little processor time to keep.

**What it broke.** 14,000 clients that connected at once, 300 ms away, never got in (`fleet-that-reconnects-never-gets-in`, by a tester, a model). The costliest connections were the handshakes that had nearly ended.
Half of the room now goes to the first that came, until their deadline. The other half turns over as before, so a flood still keeps out no quick probe, which pausing the listener would. All get in within 23 s, against 12 s and 750 MiB with no bound.

**What it missed.** A dozen bytes open an HTTP/2 stream, which lasts until its answer is taken: 300 connections held 1.8 GiB. Charging each stream in its handler was not enough, since one read starts a thousand handlers before
any has run. And a flood that reopened each connection at once kept thousands of goroutines runnable, so probes waited for over 5 s and the lead moved. In a crowd, strangers now take turns to be parsed, one for each core.
With 10,000 connections of unfinished headers, probes take 60 ms at most and the term holds.

**Cost.** Two uncontended locks for each read. A node keeps at most 16,384 idle connections of clients. Of over about 2,000 TLS handshakes at one instant, some must be repeated.
A flood of HTTP/2 streams still makes a new connection wait for up to 4 s.

**Admitted callers** (`TestAFloodOfAnAdmittedCallerIsBoundedLikeAStrangers`, `TestWhatIsQueuedBesideAWatchIsCounted`). At first they took no turns, so their flood could still cost a term, and a connection was not counted at all while it had an admitted request. They now have turns of their own, always, and what they queue beside an admitted request is counted.

**Left** (`TestConnectionsThatAllSendAtOnceDoNotAllRunAtOnce`). The turns did not save the term: see [the budget](../budget.md#a-flood-from-an-admitted-caller).

**Tests.** `TestUnfinishedHeadersOverHTTP1AreCharged`, `TestConnectionsThatWaitAreBoundedInEveryState`, `TestAFloodOfStrangersClosesNoClientAndKeepsOutNoProbe`,
`TestSomeOfACrowdAlwaysGetIn`, `TestStrangersInACrowdTakeTurnsToBeParsed`, `TestALobbyClosesThoseOfTheFloodingHostThatHaveWaitedLongest`. On a real writer, nine kinds of flood took 160 to 620 MiB, and a reader and a restarted writer joined during each.
