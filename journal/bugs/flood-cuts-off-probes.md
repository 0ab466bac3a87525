# A flood of refused streams cut off the probes of other connections

**Found** by its authors (models), as the cost of [the door](headers-and-health-checks.md).

**Cause.** All connections shared 8,192 places for requests that wait without being admitted. Once a stranger had filled them, every probe over HTTP/2 and every health check of gRPC was cut off.

**A wrong guess.** An earlier note gave up, since a probe's first stream looks like the first of a flooding connection. It need not be told apart: connections are bounded and charged, so each can be given a little.

**Fix.** At a full door, a connection may have two requests waiting, and is charged 32 KiB for each. The second is for a probe that arrives before the handler of the last has returned.

**Cost.** A flood's connections are charged more, and so are closed sooner.

**Left.** A probe that a proxy puts on one connection with a flood can still be cut off. `--probe-listen` has since given probes a port of their own. The fix was tested against a door that was set to full, and not against a flood on real processes.

**Tests.** `TestAProbeOverHTTP2IsAnsweredThoughOthersRefusalsWait`, which was an expected failure, and `TestARequestThatWaitsAtAFullDoorIsChargedToItsConnection`.
