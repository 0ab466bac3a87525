# Dead readers were forgotten below level 3

**Found** at e50b777 by a tester (a model): `lost-readers-are-forgotten-before-the-finish`.

**How it showed.** `readers_lost` stood for 19 s, and its alert needs 2 minutes.

**Cause.** The roster records a silent member only from level 3, and drops it after 30 s.

**Fix.** Below level 3 each writer keeps the same record in memory, by the roster's own rule.

**Cost.** A writer that restarts below level 3 forgets them.

**Tests.** `TestBelowLevelThreeAWriterRemembersTheReadersThatFellSilent`.
