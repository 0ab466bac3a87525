# A conversion had no way back

**Found** by a tester (a model): `no-way-back-from-a-conversion`.

**How it showed.** The old program refused the claim, and this one refused `--keep-level`.

**Cause.** Nothing could lower the claim again.

**Fix.** `--keep-level` writes the first state and the claim at any backup's own level. Below level 4 it repeats the later deletes only by the orders that this level knows, and names the rest.

**Cost.** Such a state has no doubts, and below level 3 no holds.

**Test.** `TestABackupFromBeforeAConversionIsRestoredAtItsOwnLevel`.

**Since.** This build keeps no level that it [does not serve](../levels.md#level-7-and-serving-one-old-level). A conversion ends at level 6, from which the program of b27aac5c can go back.
