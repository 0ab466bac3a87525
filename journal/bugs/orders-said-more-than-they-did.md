# Six messages misled, and a listing did not start again

**Found** by the testers (models) of the manual and of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| An unchanged retention offered an undo. | Its answer has the earlier order's index. | No offer is made for an index that stood before. |
| A delete with an unknown outcome named no undo. | The offer needs an index. | It points to `history`, as do a drop, a reopen and a retention. |
| Its repeat warned that no row matches. | The dry run came after the first attempt. | A repeat does not warn. |
| `confirm-clock` confirmed 2020 and 2030 alike. | The time was not looked at. | A future time is refused, as by `restore`. A past one is called past. |
| `backup --stale` gave a command with no `--bucket`. | It does not know the bucket. | It leaves a place for it. This has no test. |
| A dry run said "is restored". | One text served both. | It says "would be". |
| `Client.List` with one URL gave `out_of_range`. | It started again only on another node. | It starts up to three times at each URL. |

**Cost.** Setting a retention takes one more call. A first attempt with an `--id` of the user's own gets no warning that nothing matches.

**Test.** `TestAnOrderSaysOnlyWhatItHasDone`, `TestADeleteInDoubtPointsToTheUndo`, `TestADryRunDoesNotSayThatItHasRestored`, `TestAListingStartsAgainAtItsOnlyURL`.
