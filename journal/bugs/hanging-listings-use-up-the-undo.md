# Listings that hung used up the time for an undo

**Found** by a tester (a model): `failing-listings-use-up-the-undo-at-level-5`, with listings that hang.

**How it showed.** The bucket answered all but listings for longer than the grace. No undo could be made meanwhile, and afterwards it was too late.

**Cause.** The watch took a listing that timed out for no outage, so that a store which always lists slowly would not stop deletion.

**Fix.** A listing that times out stops the grace. Each is given twice as long as the last try took, from 8 s up to a minute. So a hang is noticed within 10 s on a store that was quick, and a slow store soon counts as well again.

**Cost.** On a store that always takes over a minute to list one key, an order can put off all deletion by a day. A denied listing [was mended later](failed-undo-loses-its-objects.md).

**Test.** `TestListingsThatHangStopTheGrace` and `TestListingsThatAreAlwaysSlowLetTheGraceRun`.
