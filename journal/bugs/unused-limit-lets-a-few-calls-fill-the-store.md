# A limit far above the traffic let a few calls fill the store

**Found** by a developer (a model), who put back the first load and limits of a test that had been eased.

**How it showed.** After a burst on a store that takes 100 requests a second, one table got almost no upload through for 10 s. The test failed 14 of 30 runs.

**Cause.** The burst set a limit of several times what the store takes. Hundreds of calls then waited for the budget of repeats, while the three that had got through filled the store with first requests.
Only the few repeats were refused, so each sample cut the limit by under a tenth. The first guess was an artefact of the fake store's even timing, and jitter in the test did hide it.

**Fix.** A limit that is less than half used falls to what is sent as soon as a sample has three refusals.

A second test had been eased from 3 s to 5 s when ingest was given 4 s of patience with throttling. Queries had got those too, with no need, and have 2 s again.

**Cost.** A query fails if the store refuses every read of its node's queries for 2 s.

**Tests.** `TestTheArchiveGoesFirstAndTheOtherClassesAndTablesTakeTurns` and `TestAStoreThatRefusesEverythingGetsFewRepeats`, as they were first written. Both passed 60 of 60 runs.
