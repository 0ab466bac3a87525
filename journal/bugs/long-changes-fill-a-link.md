# Long changes filled a link that the writers shared

**Found** by the simulator, and at e50b777 on real processes by a tester (a model): `large-changes-fill-a-link`.

**How it showed.** With four changes of 0.3 MB a second on a link of 2 Mbit/s, nothing was saved for 16 to 36 s.

**Cause.** Each writer's window lets one change through, however long. The leader refused most of them, but only once they had crossed the link, and then the next came. Its own appends got a fraction of the link.

**Fix.** The leader admits changes of 64 KiB or more before they are sent. A follower names the bytes in its pulse, and the leader shares one window, of what it has saved in the last 2.5 s, among all writers in turn.
A change that is not admitted within 1.5 s and a round trip is refused as `overloaded`. While a long message crosses a link that is full, pulses come up to three times less often: they took a third of that link.
A leader of an earlier release withholds nothing, and a follower of one does not ask.

**What failed.** Admitting while any room was left, as a node's own window does. After one change the window is that change and a little more, so two went at once, and the gap was 12 s. It is now 7 s.

**Cost.** A long change through a follower may wait for one more round trip.

**Left.** One change is always admitted, since nothing measures a link before it is used. One that alone needs over 10 s to reach the followers holds up the log for that long (`TestOneVeryLongChangeHoldsUpNoOther`).
The log is ordered, so nothing passes an entry that is on its way. These were weighed, and none was built:

| Way | Why not |
|---|---|
| Refuse a change that the links cannot carry in time | It could then never be saved, which it now is. |
| Compress it, or send it to one follower after the other | Either only moves the bound. |
| Cut it into several entries | The parts would be replicated state: a new format for snapshots and for the feed. |
| Send its bytes ahead in paced pieces, and then append a reference to them | This would be a fix. It needs new messages, a way back for a follower that has lost the pieces, and new rules for a change that waits for seconds before it is appended. |

**Test.** `TestLongChangesTakeTurnsOnALinkThatAllShare`.
