# A damaged `boot.json` vouched for time that had not come

**Found** by a tester (a model), in the code. The test below then showed it.

**How it showed.** With one bit flipped, a writer kept a boot time that was decades ahead. It then vouched for whatever the clocks said, so retention had one source where it needs two.

**Cause.** The file had no checksum.

**Fix.** It is stored as the bucket's records are. A damaged one counts as lost.

**Cost.** None.

**Test.** `TestADamagedBootTimeVouchesForNothing`.
