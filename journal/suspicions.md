# Suspicions that nobody has traced

Testers (models) saw each of these once, or read it in the code. None has a test. Those that are shown are in [the known issues](../README.md#known-issues).

| Part | What was seen or read |
|---|---|
| The lead | Ingest of 2 million series at the full rate moved the lead over ten times in three minutes, on separate machines. At 1.1 million points a second on five cores of one machine it stayed. |
| The lead | One gap of 12.2 s with syncs of 0.9 s and a round trip of 1.2 s. The worst of 30 seeds of the simulator takes 8.1 s. |
| The lead | A starved writer ended its successor's term. The simulator does not show it. |
| The lead | With syncs of 2.4 s on every writer and no other fault, the case `nothing-is-confirmed-on-disks-of-over-2-s` confirms nothing for 4 to 17 s, where 10 are allowed. That is from nine runs on a busy machine, at 05cc487 and since. |
