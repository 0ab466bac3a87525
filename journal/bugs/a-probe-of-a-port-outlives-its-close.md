# The probe of a free port took the first connection of a test

CI found it. `TestRandomQueriesAgreeWithInfluxDB/seed_3` failed with "connection reset by peer" on its first statement, in under 10 ms, so before InfluxDB could have started.

**Cause.** `local.ReservePorts` proved a port free by listening on it and closing the listener. A parallel test was starting a program, and a child holds a copy of every socket until its exec.
That copy still listened. The test took its connection for InfluxDB's, and the exec then reset it. The same could end the wait for the local bucket too early, or make a node's own listen fail, in any test and in `keelson dev`.

**Fix.** The probe binds and never listens. A copy of such a socket takes no connection, and on Linux it stops no server from binding.

**Test.** `TestAReservedPortTakesNoConnectionWhileProgramsStart` failed in 20 of 20 runs before, and in none of 40 after. Its first form passed without the fix: on two cores, a thread that forks keeps one of Go's two places, so the dial seldom ran in time. It now takes 16 places, where two failed 4 of 20.

**Not taken.** Waiting for `/ping` would have mended this one test, and left the other users of those ports as they were.
