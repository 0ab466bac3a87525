# A flood that stated no length passed for a light sender

**Found** by the tester (a model) of [the fix for a buried leader](buried-leader-kept-the-lead.md), with the script `chunked-flood-makes-a-light-sender-the-heavy-one`. While rollups lagged, a modest sender was refused and a flood of chunked bodies was not.

**Cause.** Senders were weighed by the lengths that they announced, and a write was judged for the rollups only at its headers.

**Fix.** A write is weighed and judged again once it has arrived. One that states no length counts as large as its sender's last.

**Test.** `TestAFloodThatStatesNoLengthGivesWayToRollupsLikeAnyOther`.
