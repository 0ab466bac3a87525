# A repeated removal said "no such member" before the removal would outlast a power cut

**Found** by CI on a busy machine, where `TestAnAnsweredRemovalSurvivesAPowerLoss` failed once. The code is the same at e50b777.

**How it showed.** A writer was replaced and removed, and the power failed. Two of the three that were left came back, and saved nothing for a minute: they waited for a majority of the old four.

**Cause.** The lead moved twice during the removal, so its outcome was unknown, and it was repeated. By then the settlement had been applied, and the repeat got `not_found`, which is how a caller learns that
the first attempt is done. Only success waited for a later command, which carries the commit index to the disks. All three logs ended with the settlement, at 1035, and had a commit index of 923.

A wrong guess: that a new leader had appended commands behind the settlement before it applied it. The logs showed none.

**Fix.** `not_found` waits as success does. The node asks the leader to remove an id that no member has, which a leader, from the second release on, answers only then. So no rule was added.

**Left.** `status` drops the name a moment before that. Power that fails then needs every remaining writer back, as it does in the middle of any removal.

**Cost.** One round to the leader for a name that is no member's.

**Test.** The third case of `TestAnAnsweredRemovalOutlastsAPowerCut`.
[`status` had the same mistake](status-drops-a-writer-too-early.md).
