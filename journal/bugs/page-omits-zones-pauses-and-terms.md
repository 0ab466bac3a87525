# The status page left out zones, pauses and terms

**Found** by a tester (a model), in a browser.

**How it showed.** After the answering node had restarted, a lost zone had no row or read "none". A dead node's tab kept its healthy title. A pause was not named for 5 minutes, though the rollup above it was called late. Old deletes pushed rollups out of the lanes. Only four terms had their reasons, and a landing's term was only in a tooltip. In dark mode "no leader" was white on pink, and a tile's note could be cut off.

**Cause.** Each was a choice of the page that hid a case: an unknown zone was taken for none, lanes went by name, and lists were cut in silence.

**Fix.** Voters whose zone is unknown have a row. The title warns. A late rollup names the pause below it. Policies that land get their lanes before deletes. All terms are listed, and notes wrap.

**Cost.** None.

**Left.** The known issues have the rest of that report.

**Test.** `TestThePageDoesNotCallAZoneEmptyWhileAVotersZoneIsUnknown`, `TestTheTitleOfADeadNodesPageWarns`, `TestAPauseIsNamedAsSoonAsItMakesARollupAboveItLate` and `TestOldDeletesLeaveARollupItsLaneAndNoTermIsLeftOut`. The colour and the wrapping have none.
