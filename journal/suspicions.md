# Suspicions that nobody has traced

Testers (models) saw each of these, and nobody could repeat it. Each led to a fix or an explanation, but its own cause is not proved. Bugs that are shown are in [the known issues](../README.md#known-issues).

| Part | What was seen | Its likely cause |
|---|---|---|
| The lead | Ingest of 2 million series at the full rate moved the lead over ten times in three minutes, on separate machines. | [Pauses that all writers shared](bug-shared-pauses-send-the-lead-round.md) |
| The lead | A starved writer twice ended its successor's term. | [Old pre-votes](bug-old-pre-votes-end-a-term.md) |
| Clocks | Rollups once paused for 18 s while all clocks were wrong. | [The store's clock was set back too](suspicions-refuted.md) |
| The lead | With syncs of 1.5 s and a round trip of 1.2 s, one failover in 120 took 15.8 s. That is seed 112 of `failOverAmongSlowDisks`, which does replay, at ce1e82f. None of 160 has since. | Not traced |
| The lead | Lasting seed 943,006,568, at ce68ef2, has a rollup that is 13.4 s late. Two loaded writers hand the lead three times to one whose bucket is slow and throttled. The third time it stays for 12.5 s while its gate fails. That seed does replay. | Not traced |
