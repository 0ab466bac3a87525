# The fourth release could not start on the way back, after an adoption

**Found** by a tester (a model) of upgrades.

**How it showed.** After `restore --keep-level` to level 4, each writer of 79c5c2f called the first state damaged, if a file had been adopted and deleted from since the finish.

**Cause.** A restore carries over the originals that hold erased rows, and those that may be being deleted. It did so into a state of any level, and level 4 has no place for either.

**Fix.** Below level 5 neither is carried over, and the restore says so.

**Cost.** After the next finish, such an original can be adopted as new, with its erased rows.

**Test.** `TestAStateThatIsKeptAtLevel4InheritsNoAdoption`.

**Since.** Levels 4 and 5 are [no longer served](../levels.md#level-7-and-serving-one-old-level), so what is said here of serving them has gone, with its tests.
