# Many senders with one stalled body each shut out the others

**Found** by a tester (a model) of [the fix for one stalled body](one-stalled-body-shuts-out-the-others.md). Twenty senders filled a small writer, which then refused every other write for up to a minute. One large body did the same to those who shared its token.

**Cause.** Each sender kept its oldest body unless that was large, and no write ever cut a body of its own sender.

**Fix.** Once a write lacks memory, any body that has gained under 32 KiB in 5 s may be cut, until the stalled ones hold half of it.

**Cost.** A link of under 50 kbit/s may have to send its body again, while others lack memory.

**Tests.** `TestManySendersWithOneStalledBodyEachShutNobodyOut`, `TestOneLargeStalledBodyShutsOutNobodyWhoSharesItsToken`.
