# Followers that could not elect ignored their leader

**Found** by a developer (a model) in the simulator, while tracing a report: at a machine's load of 150, nothing was saved for 12 s after a leader stepped down in the middle of a change of voters.

**How it showed.** One of four voters was down, or two of five, and the leader ran for 15 ms in every 300. Nothing was saved for up to 12 s, though it sent its entries each time that it woke.

**Cause.** A follower that grants a pre-vote ignores entries for 30 ms, so that a leader which wakes spoils no election. These two followers could win none. They asked each other every 40 ms, so the leader mostly woke while they ignored it.

**Fix.** A follower waits for a candidate only if the writers that it hears are a majority without the silent leader. The gap is now under 4 s.

**Cost.** A voter that is cut off from most writers no longer shields a candidate's log, which may cost that candidate a term.

**Still open.** The same sweep showed the report itself. A writer counts its waits while its process runs, so that one which wakes blames nobody for its own absence. If all writers get a twentieth of the CPU, in pauses of 0.3 s,
the 2 s in which a leader that saves nothing gives way become 11 to 14. With pauses of 0.12 s they are 6. To count the pauses would let a busy machine end terms for no other fault, so that was not tried: `TestAStarvedLeaderThatSavesNothingGivesWayInTime`.

**Test.** `TestFollowersThatCannotElectHearALeaderThatWakes`.
