# A refused conversion locked the first release out

**Found** by a tester (a model): `refused-conversion-locks-out-the-first-release`.

**How it showed.** After a refusal for lack of room, neither program served.

**Cause.** The directory was raised before the room was checked.

**Fix.** The room is checked first too.

**Cost.** None.

**Test.** `TestAConversionThatLacksRoomLeavesTheDirectoryToTheFirstRelease`.
