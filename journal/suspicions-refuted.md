# Suspicions that proved to be no bug

**An answer took 4.4 s in a bare majority with a failing bucket.** In the simulator, with a bucket that is down, hangs or throttles, no refusal took over 1.51 s. A change that was appended before a bucket was seen to hang
gets "unknown" after up to 4.3 s, and so may one that is appended while a bucket fails nine calls in ten. Such a change [cannot be refused](no-fix.md#a-change-that-was-sent-just-as-the-majority-went-gets-unknown).

**Rollups paused for 17 to 28 s, with syncs of 1.4 to 2.8 s and a failed leader.** A rollup is two commits, and each waits for the sync under way and for its own. In the simulator, with syncs of 2.1 s,
that is 11 to 13 s with no fault, and up to 17 s with a failover, during which changes were saved within 8.5 s. The 28 s were not seen.

**A bare majority wrote the ledger eight times a second.** The pace is five a second, and 20 more in each new term, so seven terms in 45 s come to eight. `TestOnlyNewTermsAddToTheLedgersPace` holds that bound.
