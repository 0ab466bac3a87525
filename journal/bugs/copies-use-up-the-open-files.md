# Copies of reads to a silent store used up a writer's open files

**Found** by reasoning about [the fix for lost reads](lost-reads-hold-every-slot.md), and shown on processes by a developer (a model): `copies-use-up-a-writers-open-files`.

**How it showed.** Under a limit of 1,024 files, with 740 idle clients, the store fell silent for data during queries, rollups and writes. The writer exited when it could not save a snapshot. With a store that was only slow, it peaked at 946.

**Cause.** A copy took no slot, and each read got three or more.

**Fix.** Copies have a 64th of the limit. One that finds that full cancels the latest request of its own read, and takes its slot. So a copy still never waits, which is what ends lost reads.
Go lets a dial or a handshake go on after its request is cancelled, so reads of data also have their own pool of connections, of the size of their slots.

**Cost.** Past that 64th, a read that is slow but not lost starts again. The delay between copies doubles, so it does end: under 1,024 files, when reads suddenly took 4 s, a query of 96 files took 16 s, where it had taken 8. Under 20,000 files, when reads suddenly took 12 s, 8 of 12 wide queries passed 30 s, where 2 had. If dials hang, a copy may wait for one to time out.

**Left.** The copies of an upload still queue for the slots of uploads, so if all of those are lost, uploads stop for 20 s: `TestLostUploadsThatHoldEverySlotAreSentAgain`.
The same cure would cancel writes, whose outcome is then unknown, and there was no time to think that through.

**Tests.** `TestCopiesToASilentStoreStayWithinTheOpenFiles`, `TestAnAttemptThatWasReplacedHidesNoFailure`.
