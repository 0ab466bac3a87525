# HAProxy's X-Request-Start had every write refused

**Found** by a tester, with the case `haproxys-request-start-refuses-every-write`. With the common rule `t=%Ts`, each write after the first on a kept connection got 503.

**Cause.** That time is the end of the connection's previous answer, and a writer believed any such header.

**Fix.** The header is now Keelson's own, `Keelson-Request-Start`, so only a rule that was written for Keelson counts. A value that cannot be read has passed, where it was ignored. So has the deadline `0001-01-01T00:00:00Z`, which counted as none.

**Cost.** A proxy that set the old header for Keelson must be given the new one.

**Test.** `TestADeadlineFollowsWhatTheClientOrItsProxySays`, and behind real proxies `TestAnAgentThatKeepsItsConnectionWritesThroughAStockProxy`.
