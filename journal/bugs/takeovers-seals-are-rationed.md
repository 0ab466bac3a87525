# A takeover's seals were rationed like the uploads of a failing table

**Found** by a random seed of the simulator, once other fixes had shifted its draws.

**How it showed.** A leader that alone was throttled took over 5 s to seal an earlier term's keys, after 3 s for its probe. It matched every trial, and a rollup was over 10 s late.

**Fix.** Those seals are now of the archive's class, which goes first and whose repeats wait for no budget. With only that changed, the same run had its rollup 3.8 s before the limit.
The node's limiter still spaced the last seals at about three a second.

**Test.** `TestATakeoversSealsAreRepeatedWithoutRation` refuses the first 80 seals of eight jobs. The first rollup lands after 3.1 s, and after 6.5 s without the fix. Refusals by chance had not shown it, since each repeat that works pays for three more.
