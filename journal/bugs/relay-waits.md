# A reader waited too long for silent writers, and too briefly for far ones

**Found** at e50b777 by testers (models) of the clients and of the whole cluster: `no-majority-through-a-reader-with-a-token`, `no-points-through-a-reader-on-a-long-link` and
`reader-on-a-long-link-never-keeps-a-feed`.

**How it showed.** With five silent writers a reader refused after 10 s. With a round trip of over 1 s no write got through it, and from 300 ms on it changed its feed for ever.

**Cause.** The relay tried each writer for 2 s, whatever the node knew of it. A ping had 1 s for its answer, and a new feed 300 ms for its first news.

**Fix.** The relay tries live writers first, and ends its round after one slow failure if the node knows no leader. It pings sooner and waits longer, which allows the longest round trip and still leaves a frozen
writer within 2 s. A learner adds the time that its last dial took to the wait for a new feed's first news, and for the next dial. News that comes sooner shortens that again.

**Cost.** Four pings a second on an idle connection of the relay, in place of two. A call to a writer that freezes under it fails after 1.9 s, in place of 1.5 s.

**Tests.** `TestARoundTriesLiveWritersFirstAndEndsWithNoLeader`, `TestAReaderThatDialsOverLongLinksSettlesOnOneFeed`.
