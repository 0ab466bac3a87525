# A takeover's seals were rationed like the uploads of a failing table

**Found** by a random seed of the simulator, once other fixes had shifted its draws.

**How it showed.** A leader that alone was throttled took over 5 s to seal an earlier term's keys, after 3 s for its probe. It matched every trial, and a rollup was over 10 s late.

**Fix.** Those seals are now of the archive's class, which goes first and whose repeats wait for no budget. With only that changed, the same run had its rollup 3.8 s before the limit.
The node's limiter still spaced the last seals at about three a second.

**Test.** None shows it by itself, and the seed now draws another run. A script with 32 open jobs on a throttled store was as quick without the fix, and was not kept.
