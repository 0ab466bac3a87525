# A gateway's 200 passed for an absent object

**Found** at e50b777 by testers (models), in the code. Unit tests then showed it.

**How it showed.** An empty 200, a web page, or a page that has more but names no token, read as a listing with no checkpoint or witness. A page with an ETag read as no ledger, no claim or a damaged manifest.
An empty 200 for a range read as a seal. A missing bucket's 404, or a proxy's, counted as a store that works.

**Cause.** The SDK reads anything as a result with nothing in it, and what did not parse counted as absent.

**Fix.** A listing with no key must say whether it is whole. A body that does not parse is taken for what the store holds only if a second read gives the same and a listing has its size.
A header would be cheaper, but not every store sends one that a gateway lacks. Only an outcome that the store names counts as a call that worked.

**Cost.** Two more requests for each read of a damaged object.

**Tests.** `TestOnlyAWholeListingShowsThatThereIsNoKey`, `TestAGatewaysPageIsNeitherAbsenceNorDamage`, `TestAnEmptyReplyIsNoEmptyObject`, `TestOnlyTheStoresOwnAnswerShowsThatItWorks`.

**A fault of this fix.** Reads of these keys had just been capped in size, so the body of a huge foreign object never had the size that the listing gave,
and a cluster could not be founded over one. `TestObjectsThatKeelsonDidNotWriteBreakNothing` showed it. The comparison now allows for the cap.
