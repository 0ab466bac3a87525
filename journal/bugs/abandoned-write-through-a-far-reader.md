# An abandoned write through a far reader undid a correction

**Found** by a tester (a model): `abandoned-write-through-a-far-reader`.

**How it showed.** A client hung up on a reader that was 0.6 s from the writer, and then corrected and deleted its points on the writer. Its first attempt won, five times of five.

**Cause.** A write is committed only if its client is there after [the reservation](abandoned-write-lands-late.md). The writer judged that by its own connection, on which the hang-up was still on its way.

**Fix.** After it has reserved, the writer asks the request's first node, which answers only while it sees the client. The question is the status 102, and the answer one more byte of the request, whose
body is therefore framed. Writes that are ready wait 20 ms for the others of their flush, or as long again as they took, and the rest take a new index.

| Rejected | Why |
|---|---|
| Wait for one round trip | A guess, and wrong when the link stalls. |
| Answer by a request of its own | A writer that is stopping takes no new stream, so writes would fail in a roll. |
| Let the slow writes keep their index | Two files would hold one version of a point, which no merge orders alike. |

**Cost.** Level 4. A write through a reader takes one more round trip to the writer. A far or frozen reader delays each flush that it is in by 20 ms.

**Tests.** `TestAWriterAsksTheFirstNodeWhetherTheClientIsThere`, `TestAWriteWhoseHangUpIsOnItsWayUndoesNoCorrection`, `TestAFarOrFrozenFirstNodeHoldsUpOnlyItsOwnWrites`,
`TestALateAnswerDoesNotServeTheNextQuestion`, `TestAFramedBodyThatIsCutIsNotTakenForWhole`, `TestARequestIsSavedOnlyIfItsFirstNodeSeesTheClient`,
`TestARequestThatIsPassedOnNamesItsClusterAndCanBeRechecked`.
