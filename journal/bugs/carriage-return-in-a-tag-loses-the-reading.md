# A carriage return in a tag lost the reading

**Found** by a tester, with the case `carriage-return-in-a-tag-loses-the-reading`. The manual says that a control character in a tag or a field's name is spelled out. A carriage return or a tab refused the line.

**Cause.** Both were left out on purpose, as likely mistakes for a line feed and a space.

**Fix.** They are spelled out like the others. Either mistake still leaves its line malformed, since the next value or equals sign is out of place.

**Cost.** None.

**Test.** `TestACarriageReturnOrATabInANameCostsNoReading`.
