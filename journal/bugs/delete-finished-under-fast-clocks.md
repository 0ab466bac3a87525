# A delete that finished under fast clocks was not `erased` until their time

**Found** by a developer (a model), and listed as a known issue.

**How it showed.** The writers' clocks were an hour ahead as a delete finished, and were then put right. It stayed `removed` for that hour, with no object left.

**Cause.** A delete is erased once the sweep has passed the time at which it finished. That is by the writers' clocks, since they date the uploads that may hold its rows.

**Fix.** A pass that finds no unlisted upload dated ahead says so, by the index at which it began. The deletes that had finished by then take the present as their time. One that finished far ahead starts such a pass early.

**Rejected.** Lowering the time as soon as the clocks go back. An orphan that the store dated ahead as well would then be passed over, and `erased` would be untrue.

**Cost.** Level 4. Such a delete takes one more pass, and its time of finishing is restated. While such an orphan is there, the delete rightly waits.

**Tests.** `TestADeleteThatFinishedUnderFastClocksIsErasedInTheUsualTime`, `TestADeleteThatFinishedUnderFastClocksWaitsForTheirUploads`.
