# Encoding ahead, and the second tier

## The problem

Through a crash at two million series a window was whole after 0.6 to 0.9 s, against a target of 0.45. A successor began to encode only once it had sealed the old job and opened its own.
An hour began to decode its last minute only once that had landed.

## The design

**Drafts.** An [earlier attempt](seven-million-series.md) had every writer encode the whole window, and one more file made the leader wait for that and then start again. Now only a leader drafts, a row group
for each core at a time, and looks at the log in between. A successor begins as it wins. The job takes each row group whose stripe has the very same result, so nothing rests on the log's word that the inputs are unchanged.

**The hour sums its last minute during the upload.** The leader hands those outputs up before they are listed. A fold is only a cache, so a job that fails costs a recount and no wrong sum.
An upload that is sent twice may land under another key, which would have caused that recount in many hours. So the keys are handed up again once they are stored.

**Early copies of the seals.** The slowest of a window's twelve seals took 175 ms on average in simulated time, and now takes 110.

## What each gains

Each build ran three times on 16 cores of an idle machine, with `keelson bench due-crash --realistic --writers 5 --feed C --files 0 --rate 20` and windows of 10 or 20 s. A second cluster ran beside it.

| Due until whole, ms: median (range) | Through a crash | The second tier | A table's first window, in calm |
|---|---|---|---|
| Before, without a run whose host withheld cores | 712 (578 to 904), of 8 | 1,207 and 1,380 | 554 to 993 |
| [Blocks](blocks.md) and drafts | 640 (506 to 881), of 12 | 901 to 996 | 329 to 548 |
| With early seals, in a later run | 624 (479 to 859), of 15 | | 324 to 493 |
| With [two heirs](standbys.md#two-heirs) | 581 (417 to 719), of 15 | | 288 to 426 |

The ranges overlap, so only the whole step from the first row to the last is clear. Blocks were not timed without drafts, and the later run had other changes too. Seven million series were not run on real processes.
In simulated time, with 100 ms of encoding, drafts take a calm window from 146 ms to under 50, and the second tier from 297 to under 180.

## What bounds it

**The target is missed.** By the store's distribution, what is left is an election of 90 ms, the seals 110, two commits 40, the gate 60, the slowest of twelve uploads of 4 MB 235, and the landing and the query 40. None of that is computing.

| Weighed on paper | Verdict |
|---|---|
| Six parts in place of twelve | It saves 15 ms of seals. The uploads' shorter tail is lost to their bytes. |
| Early copies of the parts | It saves about 35 ms, for 60% more bytes. |
| Fewer bytes, by storing bounds and ends as decimals | It saves perhaps 60 ms, and changes the format. |
| Opening the new job beside the old one | It saves 40 ms, and changes a rule of the log. |

A table's first window had no stripe tag, and was summed on one core. Its second tier took 2.3 to 2.6 s, and 3.5 to 4.4 before. A large fold now chooses a tag for itself. That was not timed.

[A later entry](shorter-takeover.md) shortens the takeover, and opens the hour's job beside the minute's.
